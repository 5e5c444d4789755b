# Failures as a query

The coordinator sees a failure without noise. With a trainer that raises when a setting exceeds a record's value,
24 bisection steps found that value to 4e-9 at `cf0e848`, and the charges were refunded. But honest studies fail too: a
quarter of the space in one reported case, and everything above a memory limit in another. Those must complete.

| Rule after three unexplained failures | Problem |
|---|---|
| Block the trainer | Ends every honest study that has failing settings |
| Block a ball around each failure | The attacker moves an irrelevant setting. In 12 dimensions, balls also never cover an honest region, so any limit on their number is reached. |
| Fit a rule to the history | With 3 failures, 5 successes and 12 settings, about 0.4 irrelevant thresholds separate them by chance (24 / C(8, 3)). Every site would block the same wrong region. |
| Find the causes by local trainings | Costs about one training per setting, once per region. Chosen. |

The first three were rejected on these arguments, and not built.

A numeric cause is blocked up to the nearest success, not from the failure on. Otherwise the interval between them stays
open to bisection. The same attack now ends 0.0011 from the value, with an alarm and a charge for every query. The price is that working
settings in that interval are lost until the administrator clears the alarm.

The first version probed only the settings in which the nearest success differs. For "lbfgs and l1" that success had one of the
two values too, so the site blocked a third of the working space. Each setting now takes a value from the nearest success that
differs in it.

The second version compared a failure only with successes of at least as many epochs. On 4 real sites, a trainer that failed
above x = 0.85 was blocked from x = 0.286 on, optimum included: the third failure was the baseline's confirmation, and only the
winner had trained as long. The site now first repeats the failure with one epoch, and diagnoses that if it fails too, which also
makes each probe cheaper. Otherwise the region of a confirmation starts above the epochs that succeeded in it.

A failure that the site cannot reproduce, or that its health check shares, is not counted. Otherwise a flaky GPU would use up the six regions.
A study might make the check fail, by exhausting memory from another slot, so suspensions only grow while the agent runs.

## One failure, a fixed grid, and probes before the first query

The rule above still let bisection end 0.0011 from the value, and two failures raised no alarm at all. A simulation of the
diagnosis also showed that it harmed honest studies: where two settings cause the failures together, no single probe worked, the
region had no condition, and the site blocked the whole trainer. It had 12 settings, 300 random trials and 30 seeds a row.

| Failing settings | Trainer blocked: before; now | Working settings lost otherwise | Failures that the coordinator saw | Probes |
|---|---|---|---|---|
| x > 0.73 | 0; 0 | 16%; 6% | 3; 0 | 12; 24 |
| x y > 0.4 | 60%; 0 | 25%; 7% | 8.4; 2.3 | 45; 131 |
| x y z > 0.2 | 90%; 0 | 28%; 4% | 7.6; 8.4 | 45; 396 |
| x > 0.8 or y < 0.2 | 10%; 0 | 28%; 12% | 5.0; 0 | 23; 48 |
| x > y + 0.3 | 47%; 0 | 26%; 8% | 9.8; 5.8 | 58; 200 |
| 0.2 < x < 0.3 | 0; 0 | 9%; 2% | 3; 1 | 12; 34 |

| Change | What it gains by itself |
|---|---|
| The first reproducible failure is diagnosed | Bisection gets one failure instead of three, and none is silent |
| The site bisects the boundary itself, on a grid of 1/16 of the policy's range | Without it, a first failure would block everything up to the only success, the center. The region reveals one cell. |
| Numeric probes also try both ends, and a setting that is no cause takes the nearest success's value | A region always has a cause |
| A new trainer is probed at its bounds | A threshold in one setting is blocked before any query, so a scan with N successes gains nothing |
| 12 regions instead of 6 | With 6, the third and fifth rows still blocked the trainer in 80% and 37% of the runs |

The probes of the bounds cost two trainings of one epoch if nothing fails. They stay 1/1024 inside the range, because a bound
such as 0 is often invalid by itself. The price is that a failing end of a range takes up to one working cell with it, even
if no study would have failed.

Rejected on paper: reporting a failure as the worst score, because one record then moves a score across its range; and a probe
ahead of every success that extends the served range, which would double the time of about 40 trainings.

## Diverged runs were early

The delay was the longest time of the three nearest successes. With 12 settings they are rarely near in the two that cost
time. Cells have the share of diverged runs that were reported too early, and the 95th percentile of the delay over the true time.

| Successes so far | Three neighbors | Five neighbors scaled up by a regression, or all while there are few | Bayesian regression, 2.5 deviations (chosen) |
|---|---|---|---|
| 5 | 21%; 17 | 0; 58 | 0.5%; 56 |
| 20 | 22%; 14 | 0; 55 | 1.5%; 4.6 |
| 100 | 16%; 11 | 4.5%; 14 | 1.5%; 2.1 |

The last two columns include the probes of the bounds. One NaN prediction also counted as a diverged run, so the delay told the
coordinator about one record, and infinite predictions did not count. Now more than half of the predictions must be invalid.

`Scores.problem` is one of four fixed texts with values from the policy. It reaches the log and `site status`, and no message.

## Diverged runs were then late

By that table, the high quantile was later than about 99% of the true times, which marks a diverged run just as well. The time is now
the regression's prediction plus a draw from its residuals. The ridge penalty is chosen by leave-one-out error, so that irrelevant
settings do not widen the distribution. A run that has already taken a plausible time gets no delay: the maximum of two draws has its
median at the 71st percentile. With 60 successes and 11 settings, the distribution function of the reported times is within 0.07 of the
successes' at seven levels from 1% to 99%, for runs that stop at 5%, 50% and 100% of their time.

The delay now also precedes the checkpoint's commit. Otherwise a coordinator could cancel during the delay, promote the trial, and see
that the next rung was shorter.

## A failure during its retry

A close during the retry freed the charge and hid the failure from the diagnosis: 16 trainings located a value to 6e-5. The first attempt
now charges and records. It calls the core directly, because a close could overtake a batched report. A training can also outlive its
evaluation and its charge; its failure is charged again if the budget has room, since P2 allows no more.

## Everything that a trainer receives

| Input | Option chosen | Rejected on paper |
|---|---|---|
| `trial_number` | Sent once with the trial, stored in the ledger, never changed, and hashed in plans of version 3 | Hashing the assignment's number: a restart lets the coordinator replace it after the training. Dropping the argument: it breaks trainers. |
| Whether it is a confirmation | Hashed too | |
| `completed_epochs` | A site makes one call per rung that it missed, and never resumes from another checkpoint. The calls then follow from the hashed values. | Hashing it: a replacement site differs from its mates for honest reasons. |

The price is one more start of the trainer per missed rung, and a training from epoch 0 if an agent dies between a checkpoint and its score.

## Checks only in idle slots

A diagnosis held all of a trainer's slots, so one crashing configuration made healthy trials expire. Local trainings now wait for a slot
that has been idle for 0.5 s, and an evaluation preempts them. Only the preempted training is repeated. An extra slot was rejected, because
`training_slots` often counts GPUs. A diagnosis can now last long enough to meet an outage, so it ends with another health check.
A rehearsal with 4 slots, 8 settings, 1 s trainings, 8 s deadlines and one crash among 16 enqueued configurations abandoned 31 trials, and
now abandons that one (one run each).

The hold had also ended a bisection at its first failure. Options, with the computed share of random trainings that wait, for 2 and 12 settings:

| While failures await a diagnosis, defer | After one failure | After two | Bisection |
|---|---|---|---|
| Everything | 100% | 100% | One failure |
| Nothing | 0 | 0 | Unbounded while slots are busy |
| Trainings in a failure's grid cell of any setting (chosen in the [review](privacy-review.md)) | 12%; 54% | 23%; 79% | One failure per cell |
| The same, from the second failure on (chosen at first) | 0 | 23%; 79% | Two failures |

With the last option, a bisection that left no slot idle ended 0.013 from the value. It now ends 0.044 from it, as with the hold.

## The search proposed failures

With the optimum in a failing region, the feasible candidates' expected improvements fall below any survival probability, so the factor
`1 - risk` excluded nothing. One of four rehearsals ended as `insufficient_sites`, and another abandoned 303 trials. Candidates above a risk
limit now have no value. The most failures in 12 studies of 100 trials, in virtual time:

| Objective | No limit | 0.5 | 0.9 (chosen) |
|---|---|---|---|
| A slope into a failing region, 1 setting | 311 | 6 | 7 |
| The same, 3 settings | 73 | 15 | 15 |
| An optimum behind a cliff | 12 | 12 | 12 |
| 15% of the trainings fail anywhere | 35 | 45 | 36 |

Mean final scores differ by at most 0.003. Twelve of twelve rehearsals now complete, with 2 to 4 abandoned trials.

## The charges in the log

A wiped site forgot what its failures had cost. Logging each (evaluation, site) does not work, because most sites fail after
the first declines have closed the evaluation. So a site reports its sum with the `Decline`, the log keeps the highest, and a `Sync`
restores the difference. A rolled-back site that repeats a failed training pays twice, which is right: it answered twice.

## What remains

- A failure in a band, or one that needs other settings, can be approached by N successes, to about 1 / N. Each region gives one
  such value, with an alarm.
- A failure that depends on the seed is charged, but the site cannot reproduce it, and so never blocks it.
- A region's shape reveals the outcomes of the probes.
- A diverged run's time is only as plausible as the regression. Before the first long success, it scales the start-up time with the
  epochs, and is late. A trainer whose duration depends on a record in other ways still leaks, without a charge if it hangs.

The remedy for all of these is a trainer whose failures and duration do not depend on validation records.
