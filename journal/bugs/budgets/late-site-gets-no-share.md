# Sites declined a study with `total_noise` that they could pay for

**Found by** a sweep of fault schedules: in 9 of 49,000 seeds the checker found no cause for a decline with `BUDGET`, or for an end as `budget_exhausted`.
The product was wrong in six, and the checker in three. All nine have a planned study beside one with `total_noise`, and some sites with small budgets.

| Cause | Seeds | Fix |
|---|---|---|
| A share is scaled by each site's costs, but `Sync` had the shares from before the site's profile was logged. A site that declared a small budget late got the share of a large one, and no message corrected that | 982009530, 982017557, 982030452 | New profiles precede the shares of `Sync`, and a change of the unit is announced |
| A reservation is a fraction at one site, chosen by rank. A new profile made that a far smaller site, but the reservation was checked again only at the study's next trial | 982010689, 982046952 | New profiles raise the reservations at once |
| A planned study held its open evaluations at every site, also where they exceeded its share: up to 5,000 budgets. Nothing was then free, so no reservation could rise, and the other study ended | 982046326, and the two above | A site counts them only up to the share, which it enforces. An outlier has no share, so it counts them up to its budget, or not at all if it cannot pay for one |
| The checker assumed that a study with `total_noise` can always pay for its first rungs. A study from before K sites' profiles is accepted without that check. Here, fewer than K sites could pay for one evaluation outside the planned share | 982012610, 982044705, 982048249 | The checker accepts that end only if its own accounting leaves no cohort, as for `site_budgets` |

The third cause also needs no second study. After two sites had lowered their budgets, a study with `budget_fraction = 0.3` held far more, and another user's `create` was refused.

On 12 real sites, one lowered its epsilon from 8 to 1.5 during such a study. Before, it declined the rest, and it and its group missed most of the 24 trials. Now it trains them all, for 8% of its budget.

**Cost.** While a study with `total_noise` is limited, new costs at the site that is its unit send every site its shares, as a new reservation does.
The table has the leader's median step in ms of CPU, with 1,000 distinct sites, 250 studies, and 3 reconnections per step (one run each).

| The sites reconnect with | 24 limited studies: before, after | 249 limited studies | A first version, for every changed profile |
|---|---|---|---|
| The same profile | 45, 39 | 178, 175 | 53 and 257 |
| More spent exposure | 40, 42 | 200, 194 | 112 and 554 |
| A lower budget, which changes the unit in every step | 57, 133 | 294, 565 | 183 and 850 |

**Tests.** `tests/studies/test_changed_costs.py`, the seeds in `tests/virtual/test_reserved_shares.py`, and a broken build in `tests/checker/test_commands.py`. All nine seeds pass, each with 20 other draws.
