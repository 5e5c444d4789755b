# One joint study filled the store with its own models

A tester (a model) found it with 40 trials of 250 MiB (bug 191). The 33rd upload got 409, the worker exited, and the study never ended.

**Cause.** A running study kept every last-rung file, and the worker took the refusal as fatal. An unfinished upload also reserved its whole size for an hour, so one user's empty uploads could block all others.

**Fix.** See [the decision](../../decisions/model-space.md). A reservation lapses 2 minutes after its last chunk, and one user's take at most a quarter of the store.

**Tests.** `tests/shared_models/test_model_space.py`, and `test_trained_model_outlasts_a_full_store_and_a_lost_upload`.
