# A worker exited although its trainer worked

A tester (a model) saw the first in a random workload, and a review of the fix of bug 190 found the second.

- The retries of one failing baseline counted as four failed jobs in a row. The worker now counts configurations. Jobs of one configuration no longer stop it, as they did in 0.5.0.
- A model that only the worker's label pushed over 256 MiB was refused, and the handler read the file again, which raised the same error. It now uses the layout that it has.

**Tests.** `test_retries_of_one_failing_configuration_stop_no_worker` and `test_model_that_its_label_makes_too_large_fails_its_job`.
