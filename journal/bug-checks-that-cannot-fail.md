# Checks that could not fail

Found in an independent review of the tests (by a model).

| Check | Change |
|---|---|
| The seeds counted three kinds of P4 violation instead of failing: 148 evaluations in 8,000 seeds | Removed. Seeds with a known cause are expected failures in `tests/virtual/test_known_gaps.py`. |
| Any duplicated message excused all alarms of a run | An alarm is excused only at the site that received a replay, and only as it handles it. |
| An evaluation could stay open 10 s after its deadline | 1 s without a failover: `test_an_abandonment_after_the_deadline_is_reported` |
| `simulate` succeeded although a process had failed | It exits with 1: `test_a_process_failure_fails_a_simulation` |
| `simulate` succeeded despite stalls | It exits with 1, also where a busy machine caused them: `test_a_stall_fails_a_simulation`. Tests in real time therefore expect the exit code that matches `stalls`; the seeds allow none. |
| The outage to K - 1 sites in `exactly_k60` and `exactly_k160` meets almost no load | `below_k60` and `below_k160` have it at full load. |

`test_site_and_link_faults` already has K = 6 again, and the screening tutorial's winner must beat its baseline by 0.1.
