# Three waits for refunds ended a study as `budget_exhausted`

**Found by** a sweep of fault schedules (seed 970025156). No site had declined the study with `BUDGET`, and five of seven could pay for more.

**Cause.** After `BUDGET_RESERVED`, the leader awaits the evaluations that were open, except a few that lack K sites, and offers again. To bound that loop, a site's third such decline counted as `BUDGET`.
In the seed, one evaluation that was not awaited held the budgets through all three tries, within 3 s. The count also never fell after a release.

**Fix, in part.** The wait before the last try now includes every evaluation that was open. The seed and its 20 other draws pass. It costs at most one more deadline before a study ends.

**Failed attempt** (commit 53b9a3ca0). It deleted the count, so that only a site's own `BUDGET` ended a study. Without a release in the dataset since its last wait, a study awaited all open evaluations.
The argument was that each release uses up budget, so the tries are finite. That passed 800 seeds, and hung `budget_exhaustion.toml` with 240 real sites, in 2 of 2 runs.
Each wave of 7,000 offers reserved the last 300 evaluations of some sites, a different subset at each. About 4 were released per wave, so the end would have taken hours. Seed 982001426 hung too.

**Still open.** If new offers reserve the budgets after every refund, the third decline still ends the study (seed 982001426, 3 of 10 draws).
A fix must shrink the waves until they fit, for example by quartering a study's open evaluations at each try. That was not built.

**Tests.** `test_repeated_reservations_do_not_end_a_study`, and the expected failure `test_reservations_after_every_refund_do_not_end_a_study`.
