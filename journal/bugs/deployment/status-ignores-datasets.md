# The status counted connected sites over all datasets

**Found by** the author of the roster fixes (a model).

**Symptom.** `status` exited with 0, and the documented alert stayed silent, while one dataset had fewer than K connected sites.

**Cause.** K applies to each dataset, but both compared it with the whole roster's count.

**Fix.** The status has a count per dataset, which `status` and the dashboard check. `blindtune_connected_sites` is the lowest, so
that existing alerts work.

**Cost.** With several datasets, the total is `sum(blindtune_site_connected)`.

**Test.** `tests/api/test_dataset_status.py`.
