# After an outage, an evaluation had no retry, or endless ones

**Found by:** an independent tester of [the outage fix](trainer-outage-ends-study.md) (a model).

**How it showed:** Agents that were restarted during an outage declined their queued promotions as failures, and the study ended after 10 of 60
trials. A trial whose crash left the device unusable for 2 s was queued again after every suspension, and another study had 0 of 20 trials after 180 s.

**Cause:** Nothing counted an evaluation's attempts across a suspension. The ledger said "never again" from the first failure on, and the
running agent gave it two new attempts each time, all under one charge.

**Fix:** The health check's epoch now comes between the first attempt and the retry, so an outage postpones the retry instead of using it up.
The ledger records a first failure as `RETRIED`, and only the retry's as `FAILED`. A charge thus covers two failed calls of a rung, as in 0.3.0,
through any number of suspensions, restarts and reassignments. The epoch must fail twice to suspend the trainer, as one spurious failure
would otherwise do. Both studies then completed, the second in 41 s, with two crashes per site.

**What lost** (not built): Queueing an evaluation again once, after both attempts. That makes four calls per charge, and a restart before the
repair uses up the second pair.

**Cost:** One epoch before every retry, also a successful one. A field in the ledger's `TrainingsFailed`. A crash that breaks the device causes a suspension per attempt, each twice as long as the last.

**Second round:** A tester of this fix (a model) ended a study with two outages of 2 s, one in each attempt of its first promotions. A failed retry
is now followed by the check's epoch too. If that fails, the site charges the evaluation again for one last attempt, and counts another failure.
That study now completes, and the one beside the crashing trial takes 89 s, with three crashes per site. Three outages still count as a failure:
a site cannot tell them from a crash that breaks the device, and each further attempt doubles the suspension that such a crash causes. Declining
without a label was rejected on paper, because the coordinator would offer a crashing configuration again without end. Tests:
`test_evaluation_outlasts_an_outage_in_each_attempt`, expected to fail with three, and `test_each_further_retry_is_charged_within_the_budget`.

**Still open**, as in 0.3.0: such a crash blocks no region, because every probe after it fails too. Only `max_failed_trainings` limits it. With 4 slots,
its retry also failed those of three healthy trials, and their studies completed. Two remedies were rejected on paper. A diagnosis that awaits
the recovery after each probe would break the device several more times under the other slots. Retries one at a time would make every slot wait for
the others after a real outage. `test_crash_that_causes_an_outage_blocks_its_region` is expected to fail.

**Failed attempt:** The first of those remedies was later built, as `experiments/device_crash_diagnosis.patch`. Before a suspension ends, it probes each training that has failed
in two outages, and awaits the recovery after each failed probe. It passes that test. On 4 real sites, with 12 settings, a reset of 8 s, and a second, healthy trainer on the device (one run each):

| | Region | Resets per site | The crashing trial's study | The healthy trainer's study |
|---|---|---|---|---|
| Without it | None | 3 | Completed in 225 s | Completed in 296 s |
| With it | The right one | 36 | Completed in 457 s | 0 of 30 trials after 540 s |

Each irrelevant setting costs three resets, so it was rejected. Probing from the working side would cost about one per cause, and has not been tried.
With a reset of 2 s on overloaded cores, the check often passed, and the ordinary diagnosis ran. It caused 13 to 24 resets per site, and only one site blocked a region, which was too wide.

**No bound on the attempts suits both cases.** Up to the third attempt's report, the site observes the same calls and results in `test_evaluation_outlasts_an_outage_in_each_attempt`
as in the test of a crash, which expects the opposite report. That holds for any bound. A local probe does not separate them either, if the crash depends on the study or the seed.

**Test:** `test_a_study_outlasts_a_trainer_outage_at_its_first_promotions` with a restart, `test_a_failed_attempt_leaves_exactly_one_retry`,
`test_retry_waits_for_the_end_of_an_outage`, `test_crash_that_causes_an_outage_has_one_retry_and_one_charged_retry`.
