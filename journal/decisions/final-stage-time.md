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

## Serial steps that were bugs

The timelines of `hospital_week` and `forty_studies` (seeds 501 to 503) had a second confirmation at every site in 20% of the studies.

| Cause | Change | Effect by itself |
|---|---|---|
| A rival was chosen by the expected maximum as if the winner's score were going to be known. After a cliff, the doubt was the winner's collapse, and one rival trained five times | Of the two, the one whose exact score is worth more trains. This replaced the rule for level rivals | A scripted study with one slot is confirmed instead of provisional |
| One rival beyond a cliff left a 15% risk of sporadic divergence | With a seed per site, that prior falls with the root of the sites beyond 12 | That study is confirmed at once. The mean interval of 24 results falls from 0.069 to 0.062 |
| A confirmation waited for a slot while the search's last releases changed the winner, and then opened for the former one | Each advice replaces the queued confirmations, so the search no longer accounts for them | Seen in at least 3 of 40 studies. Not measured apart |
| With one free slot, only the first step of a batch opened. A diverged winner's replacement then trained alone, and its rivals followed it | After the first release, rivals open beside a pending winner | Seed 716: that study ends at 69 h instead of 83, with another and worse result. On 400 mixtures with scarce slots, the regret is 0.0257 against 0.0253 (± 0.0005) |
| The flag for missing sites was multiplied by the winner's release count | One confirmation | 9 to 20 h in the two studies that showed it |
| Dropouts during a night down-weighted half of the sites, which repeated the confirmation | Beyond 48 sites, a dropout counts less | 14 h in the study that showed it |

## Options without a gain

"Ideal sites" are 240 studies of 20 to 100 trials on 24 uneven sites without queues, through `tests/search/driver.py`, with the advice for scarce slots. Scores are paired.

| Option | Result |
|---|---|
| No confirmation before the search's last release | Ideal sites: 1.07 confirmations at every site instead of 1.11, but 2% more time |
| The incumbent is promoted to the second rung first, or to the third | Four of four diverged candidates had only a first rung. Still, 1.12 and 1.15 such confirmations against 1.12, for a score of +0.0004 and +0.0009 (± 0.0004) and 0.5 to 1.2% more time |
| 6 more epochs of promotions after the last first rung | +0.0006 (± 0.0003), and 2% more time |
| The last trial starts at 60% of the promotions instead of 90% | -0.0025 (± 0.0014), and 2% less time |
| No bonus for a pending confirmation, since the scheduler shrinks a superseded one | Seeds 701 to 704: 70.1 h against 69.9, and a median study of 33.4 against 32.6 |
| The baseline trains at every site when the study starts (`experiments/result_rule/early_baseline.patch`) | With a baseline in all 8 studies: 111 h against 97, and 42 h to target against 18, since the baselines go before all searches. One study alone: 24.4 against 24.6 h on 6 seeds, since its search ends before the slowest site has trained the baseline |
| Where a rival is planned, the winner first trains at K sites too (`winner_at_k_first.patch`) | Seeds 711 to 716: 72.8 h against 72.1, a median study of 33.7 against 32.6, and 1.10 confirmations at every site against 1.15 |
| A study ends at its first confirmed result, and cancels its open rivals | In the saved decisions: 0 to 0.4 h at hospitals. In `campaign.toml`, 2.7 s, but 9 of 40 results would differ |

A study now ends about 14 h after its search, and one confirmation at every site takes 12 to 13. Starting only the slowest sites on a likely
winner was not built: with eight studies they have 80 h of confirmations from hour 4 on, and a lone study's search takes only 5 h. **A baseline is the larger cost:** it raises
`hospital_week` from 70 to 97 h, since the slowest sites then have 16 confirmations. Studies of one trainer and baseline could share that confirmation.

## Why intervals are wider than at 24c7cdb

Saved final decisions, with one term removed at a time:

| Term | `forty_studies`, mean 0.0375 | `campaign.toml`, median 0.0049 | Decision |
|---|---|---|---|
| Groups that the scheduler omitted can have any score | About 0.017 | 0 | Kept |
| The training seed, which 24c7cdb left out of one confirmation | 0.012 | 0 | Kept: `model_score` is the interval without it |
| A group's deviation had its estimated offset added, and an interaction with the settings | 0.002 | 0.0005 | Deleted. Coverage of 360 confirmed fault mixtures: 94.8 to 94.2% |
| The chance of 25% that all groups deviate four times as much | 0.004 | 0.0004 | Kept: without it, the coverage with a common seed falls by 2.5 points |

At 71 sites, a group that no release had measured and that dropped out added 0.093, by the prior that keeps it from causing a collapse. The bound of any score, 0.056, now applies.

## With all changes

These include the scheduler's changes of the same time, and are single runs of the model, not alternated. "Before" is b14bab57.

| | Hours or seconds | Median study | Interval, mean | Mean regret |
|---|---|---|---|---|
| `hospital_week`, seeds 501 to 503 before and 801 to 803 after | 75, 111, 91 to 68, 65, 62 | 41 to 36 | 0.069 to 0.053 | 0.088 to 0.095 |
| `forty_studies`, seed 501 | 64 to 73 | 36 to 29 | 0.0375 to 0.028 | 0.097 to 0.097 |
| `campaign.toml`, seed 501 | 173 to 188 | 137 to 134 | 0.0055 to 0.0046 | 0.0029 to 0.0037 |

Next, in this order:

1. Share a baseline's confirmation between the studies of one trainer.
2. Let a site declare that its trainer takes `seed`. The rule could then drop the idle repeats and most of the seed's share of the interval.
3. Put the last rung into the search's model, to delete the corrections of `candidates.py`.
