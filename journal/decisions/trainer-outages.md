# Outages and crashes that look alike

Three known issues had one cause: a site cannot tell an outage from a crash that breaks the device. This entry looks for one rule that replaces their cases. None was adopted.

| Design | Gain | Why not |
|---|---|---|
| `max_failed_trainings` per period, instead of in total (on paper) | Outages never add up to a block | The number of exact queries through failures becomes unlimited |
| Failures that overlap in time count as one (on paper) | Deletes the pending counts and the outage flag | A coordinator gets `training_slots` times as many queries |
| Block the failure's grid cell without probes (on paper) | Passes the test, which has one setting | With 12 settings a cell blocks nothing, and the 13th blocks the trainer |
| Probe from the working side | See below | Blocks far too much where settings interact |

Each failing probe of such a crash resets the device, which is why [waiting for each recovery](../bugs/trainers/outage-retry-count.md) lost.
`experiments/working_side_diagnosis.py` instead moves the nearest success towards the failure. It has 12 settings, 300 random trials and 30 seeds; cells have today's mean, and then the new one.

| Failing settings | Failing probes | All probes | Working settings lost |
|---|---|---|---|
| x > 0.73 | 35; 4 | 38; 9 | 6%; 6% |
| 0.7 < x < 0.8 | 34; 3 | 38; 10 | 3%; 3% |
| x > 0.8 or y < 0.2 | 70; 8 | 75; 21 | 10%; 10% |
| x y > 0.4 | 164; 23 | 185; 68 | 6%; 28% |
| x y z > 0.2 | 346; 39 | 419; 131 | 6%; 39% |

A first version ignored earlier successes when it set the bounds, and lost 35% and 54% in the last two rows. The likely remaining cause is that the walk stops at the first
sufficient set of causes, and so omits settings whose working value is already high. A memory limit is such a product, so this cannot replace today's diagnosis yet.
Next: after the walk, test each other setting at both ends in two batched probes. The gain would also apply to timeouts, where each failing probe takes `timeout_seconds`.

Two of the three issues are now listed as limits, and were not fixed. Their expected failures each had a passing test with the same observations at the site and the
opposite requirement, which privacy decides: `test_each_outage_counts_as_one_failure_because_a_crash_can_cause_it` and
`test_crash_that_causes_an_outage_has_one_retry_and_one_charged_retry`. A crash that blocks no region remains a known issue.
Those two expected failures were deleted then. Both are back, since a limit that cannot be fixed is still an open bug.

## The last attempt runs alone

The options above all tried to find the crash's *cause*, which takes failing probes. The wrong answer needed less. A healthy trial was labelled as failing because
all three of its attempts ran beside the crashing trial's, which had been interrupted and queued again with it.

| Change | Gain | Cost |
|---|---|---|
| An evaluation's last attempt waits until no other training runs, and none starts beside it | A label after outages follows only a training that ran alone. In the test with 3 slots, one trial fails instead of three. | Only after two outages in one evaluation: the slots drain, at most until its deadline |
| If that attempt fails and the health check fails too, its grid cell is blocked without probes | An alarm names the settings, and they cause no further outage. The 13th such crash blocks the trainer, as the 13th region does, instead of about the 67th. | With many settings a cell blocks almost nothing else, so each crashing trial still causes three outages |

Running every retry alone was rejected again: after one real outage, 8 slots would work as one. A coordinator that cancels an evaluation before its last attempt
avoids the block, so against it only `max_failed_trainings` limits this channel, as before. Where the budget pays for no last attempt, two outages still label a healthy trial.
This was tested with real trainer processes, but on no real device.

## Refunds, and more attempts

Two rules that had been rejected on paper were built, as `experiments/outage_refunds_and_attempts.patch`, and run once with real trainer processes and a simulated device. Neither was adopted.

| Rule | Gain | Measured cost |
|---|---|---|
| An outage's count is withdrawn once the interrupted training succeeds | An outage whose evaluation is retried no longer adds to `max_failed_trainings`. The expected failure still fails, since its evaluations are never retried. | A trainer that breaks the device only at a trial's first call, and only if `x` is below a record's value, gave an exact answer in all 12 trials at `max_failed_trainings = 3`. Today it gives 3. |
| Four charged retries instead of one | A trial outlasts three outages, and that expected failure passes | A crashing trial resets the device 6 times instead of 3. By the suspension's doubling, the trainer is then unavailable for 315 s instead of 35 s. Six outages still label a healthy trial. |

The first removes the only limit on a leak, and the second only moves the bound.

## Control trainings

Both issues need repeated outages, so an unstable device is their likeliest cause. It passes the health check, which is one short epoch, and fails the longer retry.
`experiments/outage_control_trainings.patch` ends a suspension only once the check has passed without a break for twice as long as the failed training ran. No study chooses those trainings, so they reveal nothing.
It ran with real trainer processes, a training of 3 s, outages of 4 s during the first 40 s, and no budget for a third attempt. Each cell has 6 runs.

| Device | Today | With control trainings |
|---|---|---|
| An outage after every 2 s | The healthy trial fails 6 times, with 2 counted failures each | It never fails, with 1 each |
| Random gaps, of 2 s on average | It fails 3 times | It fails once |
| The trial's own crash causes each outage | Reported after 19 to 21 s | Reported after 33 to 35 s |

It was not adopted. Every outage would suspend the whole trainer for twice a training's length, which is hours at a hospital instead of 5 s, and a crashing trial would do that at every site.
Both expected failures remain, since their outages begin only in a study's trainings. Next: require the control only before an evaluation's last attempt, and let other evaluations run meanwhile.

**Wrong start.** With outages of 1.5 s on busy cores, neither version detected most of them, and the rule seemed to gain nothing.
