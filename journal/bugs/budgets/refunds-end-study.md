# Three waits for refunds ended a study as `budget_exhausted`

**Found by** a sweep of fault schedules (seed 970025156). No site had declined the study with `BUDGET`, and five of seven could pay for more.

**Cause.** After `BUDGET_RESERVED`, the leader awaits the evaluations that were open, except a few that lack K sites, and offers again. To bound that loop, a site's third such decline counted as `BUDGET`.
In the seed, one evaluation that was not awaited held the budgets through all three tries, within 3 s. The count also never fell after a release.

| Option | Verdict |
|---|---|
| No bound | Offers that block each other are cancelled and repeated several times a second |
| After the third try, await an idle consortium | On paper: a study whose own share was reserved three times would wait for all other studies |
| **Without a release in the dataset since the last wait, await all of its open evaluations** | Chosen. A release uses up budget, so those tries are finite. With nothing open, a site accepts the costliest offer or declines it with `BUDGET` |

Only a site's own `BUDGET` now ends a study, and the count is deleted.

**Cost.** A nearly spent site is asked again until it says `BUDGET`. Of 800 new seeds, none failed through this, and the 20 other draws of the seed pass.

**Test.** `test_repeated_reservations_do_not_end_a_study`.
