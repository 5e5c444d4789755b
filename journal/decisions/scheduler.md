# One scheduler

## Problem

At `cf0e848` every site started every evaluation, and the leader kept at most one open per slot. With 1 or 2
slots, about a third of the slot time went into a released score. Short deadlines expired behind long
trainings, and overload abandoned 23,000 evaluations. The slowest tenth of the sites was in 1% of the
last-rung cohorts. This entry has the choices for the scheduler of `d339344`. journal/decisions/p4-by-construction.md has its replacement.

All runs shared 32 cores with other work, at load averages of 50 to 360. *Model* figures come from
`blindtune.simulation.model` in virtual time, which load cannot change. Real runs are single runs, and were
often starved.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who owns a site's queue | The site core. Deadline order, the rule about a live leader and the queue position exist once | Each back end: two copies, and the core cannot say what runs (not built) |
| Queue position | `Ready.running_ids`. A training that leaves its slot unreported is silent, exactly | A queue length: it races with assignments in flight (not built) |
| Which groups | The earliest predicted finish, so groups rotate | Nested sets of the fastest groups. With K = 2n/3 and 5% dropouts an evaluation needs 85% of the groups, so the 85th percentile would set the pace (computed, not built). Complete evaluations are what all slow groups share |
| Margin | 10% of K, in single sites where a group does not fit; lost groups are replaced as they show | A margin for all expected losses: 51 of 60 groups, not 44 (computed) |
| Lookahead | 2 training times: 0.647, 0.695, 0.654, 0.686 | 1: 0.578, 0.680, 0.650, 0.664 |
| A study that waits for slots | It holds back those with more slot time: 0.625, 0.689, 0.644, 0.694 | Others may get a deadline ahead: the figures of the row above, but a study of twice the priority got 6 evaluations where 22 were due |

The four figures are useful slot shares at 71 sites (model, random sampler): 1 and 2 slots, then the same with a slow twentieth.

## Slot time

`scenarios/scarce_slots*.toml` with 500 trials a study, stopped after 600 epochs' time (model, 5% dropouts, seeds 1 / 2,
nothing abandoned). 2 to 12% of the releases split a group, when no replacement could finish in time.

| Sites | 1 slot | 2 slots | 1 slot, slow twentieth | 2 slots, slow twentieth |
|---|---|---|---|---|
| 24 | 0.66 / 0.67 | 0.70 / 0.71 | 0.65 / 0.67 | 0.67 / 0.68 |
| 71 | 0.70 / 0.68 | 0.71 / 0.70 | 0.68 / 0.65 | 0.67 / 0.69 |
| 240 | 0.69 / 0.69 | 0.71 / 0.72 | 0.68 / 0.68 | 0.70 / 0.71 |

Whole studies of 60 trials, with the production search (model, seed 2, nothing abandoned):

| Sites | 1 slot | 2 slots | 1 slot, slow twentieth | 2 slots, slow twentieth |
|---|---|---|---|---|
| 24 | 0.64 | 0.59 | 0.49 | 0.48 |
| 71 | 0.62 | 0.58 | 0.47 | 0.44 (seed 1) |
| 240 | 0.60 | 0.61 | 0.48 | 0.46 |

With the final search, at 71 sites and 2 slots, seeds 1, 901, 902 and 903 give 0.56, 0.66, 0.59 and 0.64, and with the slow
twentieth 0.45, 0.49, 0.47 and 0.50.

With 2 slots the search takes 200 s. A confirmation trains 27 fresh epochs at the slowest site, which takes 90 s, or
150 to 215 s with the slow twentieth, while the others have nothing left to do. To reach 0.6 there, it would have to start before
half of the trials have. With 300 trials and the random sampler, the slow twentieth still gives 0.56.

Real processes, 300 trials a study, 400 s, evaluations per hour at `cf0e848` and now. The two searches mix the
rungs differently, so this compares the products, not only the schedulers.

| Sites, slots | `cf0e848` | Now | Ratio | Useful share | Abandoned |
|---|---|---|---|---|---|
| 24, 1 | 693 | 1,935 | 2.8 | 0.61 | 0 |
| 24, 2 | 1,386 | 3,537 | 2.6 | 0.60 | 0 |
| 71, 1 | 693 | 1,818 | 2.6 | 0.56 | 0 |
| 71, 2 | 1,143 | 3,033 | 2.7 | 0.52 | 14 |
| 24, 1, slow twentieth | 738 | 1,755 | 2.4 | 0.61 | 0 |
| 24, 2, slow twentieth | 1,215 | 3,492 | 2.9 | 0.55 | 0 |
| 71, 1, slow twentieth | 657 | 1,737 | 2.6 | 0.57 | 0 |
| 71, 2, slow twentieth | 1,179 | 3,042 | 2.6 | 0.54 | 3 |

The load average passed 270 twice during these runs. An earlier set under similar load abandoned up to 14 evaluations in each run, and
the log that was examined had rounds of 5 to 10 s on links of 10 ms. No run on an idle machine confirms that load is the only cause.

## Overload

The load of `scenarios/faults/overload.toml` for 100 s, on 2 cores unless noted. Other work took a varying part of those
cores, over half in the 1-core runs where that was checked, so the rows are not comparable. journal/decisions/deadlines-under-stress.md has later runs.

| Rule | Abandoned |
|---|---|
| A window of young and closing evaluations that shrinks with the queueing delay | 12,576 before the first release. Rounds were slow from the start, so no delay showed |
| Open only what the recent release rate finishes well within the deadlines | 425 of 9,900 |
| No longer reserve under congestion (the row above had one), and split members as a margin within the reserve | 5 of 22,800. The longer reserve had made everything urgent: mass splits, and many small rounds |
| A wider window, for the ramp of the main job | 310 of 28,500 and 177 of 12,000. On 1 core, 2,358 of 4,900 and 4,209 of 5,000 |
| An initial rate in proportion to the leader's cores | 2 of 2,600 and 1 of 3,250. On 1 core, 35 of 975 and 360 of 796 |

A round's fixed cost dominates here. When a process that hosts 15 of the 60 sites stalls for 4 s, every round in
flight aborts, and a deadline of 17 s leaves room for few more.

## Exactly K sites

Model, 240 sites, no dropouts, three outages of 75 s with 12,000 to 16,000 evaluations open: none of 125,041 (K = 160) and
121,955 (K = 60) was abandoned. The model notices a disconnection at once. The 44,000 split releases took up to
half of a site's exposure budget. While the noise limit was 0.25, the run with K = 160 made 188,000 of them.

## Wrong guesses

- **A prior is good enough to queue on.** A study 8 times slower than its prior abandoned its first trials, and so did a
  slow site that counted as typical until its first result. Allowing one queued evaluation per unmeasured study fixed only the
  first. Now a training at an unmeasured site is assumed to take half of its deadline.
- **A reassignment may always jump the queue.** After an outage it made evaluations late that had K responding sites.
- **A training of a waiting trial should always finish.** One that hung blocked its slot, and with K = n everything.
- **A confirmation can use the predicted time as it is.** 11 of 24 lacked a group that needed 0.69 to 0.95 of the deadline.
- **Report times measure training.** At 240 sites with 1 s epochs, message delays raised the fitted log deviation from
  0.1 to 0.2 - 0.45, so silent sites were awaited for twice their time. Samples now count by their length. Added delays in the
  model did not reproduce this, so the gain is unmeasured. Sites that report their own training seconds would remove the cause.
- **Plans can be paced by the estimated round duration.** After a stall the estimate left gaps of 2.5 s.

## Cost

Testing each kind of step separately took 20 of 54 profiled seconds at 2,300 decisions a second (model). Without queues the test cannot
fail, so an offer is now one batch; with batched prunes and small offers that wait, the total fell to 28. In a real run the scheduler took
24% of the leader's time. In the model, 16,000 open evaluations give 2,300 to 2,800 decisions a second and a release latency of 3.5 s
at p99: the limit is their lifetime, now that a third of them wait for slow sites. Starved real runs at 240 sites
reached 900 to 1,300 decisions a second at best, and 10 to 12 s at p99.

The package has 1,630 lines, of which about 1,200 are code, against 1,082 and 792 in the modules that it replaces.
Each of 26 rules was removed in turn, and a test then failed. Of five more that had no test, the wait of small
offers and one limit on reassignment changed no run and were deleted, and the others have tests. A new study took its
site speeds from an earlier one, which changed no run either (useful share 0.625, 0.645 and 0.652 both ways).
Cancelling the queued trainings of a silent site's group stays: without it, 0.624, 0.615 and 0.641.
journal/decisions/deadlines-under-stress.md has the rules that were added later. The package grew to 1,800 lines with them.

## Tests whose bounds were loosened, and restored

| Behaviour | Had measured | First bound | Resolution |
|---|---|---|---|
| A new leader's gap between plans | 1.74 s | 1.2 s | 0.9 s, in the first form. It had opened no trial before its first round |
| Useful slot share | 0.678 | 0.7 | Met over 500 s instead of 300 s. The limit is 0.8, and the work in flight at the end counts as lost |
| Evaluations of fast over slow groups | 3.55 | 2 +- 0.5 | The ratio holds for assignments (2.07), not for cohorts: slow sites are the margin |
| Complete evaluations with every site | 94.7% | 95% | That was 36 of 38. It is 98.4% of 791, and two sites at 2.5 deviations allow 98.8%. The test has more evaluations |
| Overestimate of the training time | 25.5% | 25% | 16%. A cost's prior counted as half a sample, and the variances give a ninth |
| Peak backlog | 12.5 s | 12 s | Met: the window adds less to the release rate during a backlog |
| Initial window | 41 | 15 +- 1 | The bound is deadline x 0.3 x `initial_rate` / `window_safety`, exactly |
| Sharing by priority, counting releases only | 17 against 24 | Within 25% | 24 against 24 of the releases after the second study's arrival. Counting by opening left out the long trainings in flight |

Widening the overdue factor for sites with few samples gained nothing (98.4% against 98.7%), and was dropped.
