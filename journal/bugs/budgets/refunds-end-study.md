# Three waits for refunds ended a study as `budget_exhausted`

**Found by** a sweep of fault schedules (seed 970025156). No site had declined the study with `BUDGET`, and five of seven could pay for more.

**Cause.** After `BUDGET_RESERVED`, the leader awaits the evaluations that were open, except a few that lack K sites, and offers again. To bound that loop, a site's third such decline counted as `BUDGET`.
In the seed, one evaluation that was not awaited held the budgets through all three tries, within 3 s. The count also never fell after a release.

**Fix, in part.** The wait before the last try now includes every evaluation that was open. The seed and its 20 other draws pass. It costs at most one more deadline before a study ends.

**Failed attempt** (commit 53b9a3ca0). It deleted the count, so that only a site's own `BUDGET` ended a study. Without a release in the dataset since its last wait, a study awaited all open evaluations.
The argument was that each release uses up budget, so the tries are finite. That passed 800 seeds, and hung `budget_exhaustion.toml` with 240 real sites, in 2 of 2 runs.
Each wave of 7,000 offers reserved the last 300 evaluations of some sites, a different subset at each. About 4 were released per wave, so the end would have taken hours. Seed 982001426 hung too.

**Still open.** If new offers reserve the budgets after every refund, the third decline still ends the study (seed 982001426, 3 of 10 draws).
It showed in 4 of 10,000 new seeds. In each, the sites that counted as spent could pay for one or two more evaluations.

**Second failed attempt** (`experiments/shrinking_offers.patch`). Each wait quartered the study's open evaluations, and each release added one. Only tries with a single evaluation and no release counted towards the bound.

| Workload | Unchanged | With the patch |
|---|---|---|
| Those five seeds | All fail | All pass, each with 12 other draws |
| 20 new virtual campaigns of 9 to 18 sites that spend their budgets: mean duration, releases | 16.3 s, 4,128 | 17.2 s, 4,130 |
| `budget_exhaustion.toml`, 240 real sites | Ends at 216 s, with 35,302 trials | Still runs at the limit of 400 s in 2 of 2 runs, with 35,775 and 35,946 trials and up to 7,080 abandonments |

The wrong guess was that competing reservations alone keep the releases rare. With the patch, 600 to 1,400 evaluations stayed open in one run and 60 to 200 in the other, for 0 to 6 decisions per second, and each failed wave took a deadline.
Probably few more than K sites had budget left, so that dropouts prevented most releases. Each rare release then restarts the [count of dropouts](endless-study-at-k-sites.md).
So the bound gives up at least 1 to 2% of the trials there, and an exact end takes at least 1.8 times as long. A fix needs a rule for when a study may stop spending at a low yield, which changes P4.

**Tests.** `test_repeated_reservations_do_not_end_a_study`, and the expected failure `test_reservations_after_every_refund_do_not_end_a_study`.
