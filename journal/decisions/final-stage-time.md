# The final stage's time

## Problem

With the result rule, `hospital_week` took 79 to 177 h (seeds 401 to 405, `blindtune simulation model`, 2 ticks per epoch), and a study ended
16 to 35 h after its search. The timelines of its confirmations showed why:

| Cause | Evidence |
|---|---|
| One confirmation at every site takes 12 to 25 h | The slowest site needs 10 h for it, and has one slot for eight studies |
| 29% of the studies then ran a second one | Half had lacked over 15% of the sites. In the others a rival had won, twice by less than 0.006 |
| The planned rival costs 12% of the bottleneck's time | It lost by more than 0.01 in most studies |
| One rival beyond a cliff caused up to nine further confirmations | The posterior gave the winner a 15 to 25% chance of sporadic divergence, so every other candidate stayed a rival |
| Batches waited for their slowest member | In `scarce_slots.toml`, a rival took 42 to 95 s, and three batches followed the first |

## Design

Only the winner and the baseline train at every site. Everything else needs K sites, and its price depends on the slots:

| Slots | Optional confirmations |
|---|---|
| Other studies wait | A planned rival runs only if it would stay unresolved, with an expected gain of 0.01 |
| None wait, none idle | The planned rivals |
| Idle | Also repeats of the winner, up to five trainings in all and as many epochs as the search had. They open only beside a required confirmation, or after a collapse. Studies below 20 trials, or from 1,000 on, get none. |

The scheduler supplies one number, `Admission.count_spare_slots`. There are no batches any more: after each release, up to three confirmations are kept open.

## Each change by itself

| Change | Effect |
|---|---|
| Optional rivals need a gain of 0.005 under contention | Seeds 401 to 405: 108, 66, 81, 110, 100 h, from 109, 79, 109, 177, 141. This includes the gate of `may_diverge`, which seeds 404 and 405 needed |
| A gain of 0.01, a bonus only for candidates that have the slow sites, and spare slots counted at the K-th site | 80, 68, 81, 106, 115 h. Not measured apart |
| No barrier between batches | `scarce_slots.toml` with the random sampler: 337 s instead of 434, and a useful share above 0.6 instead of 0.544. No effect at 240 sites, where a rival ends long before the winner |
| A cliff hypothesis, and a prior of 0.055 instead of 0.15 for sporadic divergence | Of 6 saved decisions that had asked for further rivals after a cliff, 4 no longer do. Wrong and confirmed with sporadic divergence rose from 10 to 12 of 79 studies |
| With the cliff and no barrier | Seeds 401 to 405: 106, 64, 70, 81, 88 h. Any change moves a single seed by up to 25 h |
| A pending first confirmation is awaited unless another candidate leads by 0.02 | Not measured by itself. 4 of 24 studies had switched before its release, each at the cost of a second complete confirmation |
| Repeats on idle slots | 400 fault mixtures: 20% more epochs, wrong and confirmed with sporadic divergence 16 to 10 of 79, median interval 0.039 to 0.026 (with the next row) |
| A seed is less likely to move the mean of many sites | Each site trains its own model, so the prior odds of a seed effect fall with the square root of the sites beyond 12. The interval's excess over `model_score`'s, 0.015 to 0.02 at 240 sites, fell to about 0.01 |

## Wrong guesses

- **The barrier is the limit at the hospitals.** A rival's release alone is confounded with the common shift, so it almost never unseats a pending winner.
  Withdrawing a superseded confirmation from the slow sites was dropped for the same reason.
- **One collapse beside a success shows sporadic divergence.** The search's optimum is often right beside a cliff. Repeats are now required only once equal settings have had both outcomes.
- **The median site's slots say what is idle.** K sites include some with one slot, and the repeats then delayed the winner's own confirmation.

- **A large study needs the repeats too.** In `campaign.toml` they trained a candidate that then lost by 0.002, and the median interval stayed at 0.0054.
  Its excess came from the lowest seed deviation of the grid, 0.001 beside a noise of 0.0012. At 0.0002 the same 39 results have 0.0049, and all cover.

## What remains

With the scheduler's changes too, the new seeds 501 to 503 took 75, 111 and 91 h, with a median study of 37 to 43 h, and 23 of 24 results were confirmed.

- In seed 502, the last study's confirmation had 196 of 240 sites, and its repeat added 19 h.
- In seed 501, one study trained the same rival five times, and ended with `unresolved_rival` although its winner led by 0.05. Another candidate had collapsed, so a repeat of the
  winner was the useful training. `select_batch` lists that after the rival, and probably only the first step opens while slots are scarce. Listing it first was not tried.
- A result whose first confirmation disappoints still takes three serial steps: that one, a rival's, and the rival's at every site. This makes the slowest runs.
- If a group was offline throughout the search and then drops out of the confirmation, the interval is 0.1 to 0.2 wider, since nothing has measured it.
  Half that prior deviation fails `test_a_group_that_lower_rungs_lack_causes_no_collapse`.

## Rejected

- **Repeats at the missing sites only.** A release needs K sites.
- **An earlier start in `campaign.toml`.** Its confirmations take 30 to 100 s of a study's 130 to 220, all of it the slowest site's training. The leader's mean regret is 0.0092 after 60% of
  the trials, 0.0066 after 80% and 0.0056 at the end, so hiding the confirmation costs regret, which must be no worse.
- **A higher tolerance where a switch is expensive.** It would knowingly recommend the worse of two measured candidates.
