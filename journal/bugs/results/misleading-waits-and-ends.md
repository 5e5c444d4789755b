# Four answers about a study that were wrong

**Found by** independent testers (models). Each but the first was seen once, in a random workload.

| What happened | Cause | Fix |
|---|---|---|
| During an outage of two sites, a study "waited for the search" | A connected site that declines the study counted as serving it | The leader names the absent sites among those that have not declined |
| A study that waited for its search, or for a lease, was told to pause other studies | Any other study's training counted as the cause | The leader knows that it has no step to offer. The wait for a lease also stops its running time |
| `enqueue` into an ended study answered 200 and kept the limits, if all its configurations were tried | The check for a repeated request ignored the limits | A higher limit makes it an extension |
| One failed job at a promotion ended a joint study as `insufficient_sites`, for the sites' checkpoints | The rule for checkpoints also applied to studies whose sites have none | Such a study ends after 20 failed promotions in a row, and the notice names the jobs |

**Tests.** `tests/coordinator/test_step_loop.py`, `tests/commands/test_running_time.py`, `tests/studies/test_reopened_studies.py` and `test_stuck_requests.py`.
