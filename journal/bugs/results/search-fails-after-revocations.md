# A search raised forever after two revocations

**Found by:** an independent tester of the results (a model).

**How it showed:** The study stayed `running` with a `LinAlgError`, as did one that used it as a warm start.

**Cause:** A cohort without any present site had group shares of 0 / 0. The worker then kept the half-updated search.

**Fix:** Sites that have left form a group with its own offset and no share of the true score. A worker discards a search that raises.

**Cost:** None.

**Test:** `test_the_model_accepts_a_release_whose_sites_have_all_left`.
