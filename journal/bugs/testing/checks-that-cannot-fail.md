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

## Excuses that were wider than the promise

Found in a second independent review (by a model). Each test failed with the earlier checker.

| Check | Change | Test |
|---|---|---|
| After a failover, any earlier restart of a site excused a lease's wait | Only for the rest of the lease that the log's last entry left | `test_only_a_recent_restart_lets_a_new_leader_delay_prunes` |
| A restored sum stood for missing charges after any restart | Only for plans from before a wipe or rollback of that disk, also for exposure | `test_a_restart_on_the_same_disk_excuses_no_missing_charge` |
| The failure accounts were credited to each roster version, and to any evaluation | Once in all, and only up to the cost of the evaluations that the site trained again | `test_a_failure_account_covers_only_retries_and_each_once` |
| The virtual leader skipped the budget check of `create` | It is on. A seed in which it has an effect also runs without it, so no pinned seed has lost its schedule. A sweep takes about 1.4 times as long | `test_promises_hold_with_the_checks_of_create` |
| The flood of `running_ids` also exceeded the limit on bytes, so it passed with only `evaluation_ids` counted | A further flood stays below that limit, and the test names the limit | `test_every_field_of_ids_counts_towards_the_rate_limit` |
| The opposite: a study in the queue behind 64 others was a stall, and failed `simulate` | Not while that many studies have started or precede it | `test_a_queued_study_is_a_stall_only_below_the_limit` |

The first version reported 2 of 600 seeds wrongly: a `Submit` is traced before the ledger's write, so a crash loses it with its exposure
charge. A restored sum now also covers a submission before a restart that is in no unmasked total.

Restored sums cannot be refused altogether, because the log gives a wiped site nothing else. The checker sums the site's real
contributions from the plans, and compares them with its budget in any case.
