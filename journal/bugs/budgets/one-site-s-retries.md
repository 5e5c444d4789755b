# One site's retries let a study take another user's share

**Found by** a sweep of the property test (seed 317517), and its second form by the developer (a model) who traced it.

**Cause.** A study holds what its costliest site has charged. A site that pays for retries raises that holding, but not the other sites' charges. Two rules took the holding for what every site had already given.

| Rule | What happened | Lacking |
|---|---|---|
| A command that raises no holding needs no check | `confirm` reserved 0.173 for an ended study that held 0.177. Three sites had spent only 0.134 to 0.155 on it, and nothing was free | 0.7% of the budget |
| Once another study limits one with `total_noise`, its reservation rises to its holding | The other study's check had counted the earlier reservation at all but one site. The other sites then spent the higher one on retries | 7% |

**Fix.** `require_budget` checks the free budget whenever a reservation rises. A running study with `total_noise` claims its holding at every site, and not only its reservation.

**Cost.** After one site's retries, such a study keeps that much from other users at all sites, until it ends.

**Wrong guess.** A completed study with `total_noise` was suspected. It only used up the slack of the second check, which counts planned studies alone.

**A third form.** The property test then let users reserve exactly what is free, and required the shares at K sites instead of one. One of 20,010 new seeds failed (1014915), by 3.5%.
A small site had declined most of two studies with `total_noise`, so their reservations understated what the other sites would pay. Each study's limit there included all that was free, and both spent it.
Now each gets an equal part. Converting the unspent reservation per site was rejected on paper: while the small site declines, that part never shrinks, so the claim would grow into the other shares.
Such a study can still end at its limit before its accepted repeats, as `budget_exhausted`.

**On real processes** (two runs, 12 sites), two studies with `total_noise` ran beside a small site, with 2 to 6 trainer crashes per site, while idle studies reserved all that was free: 0.78.
The regular sites spent at most 0.2196, after one `confirm` was refused and another accepted.

**Tests.** `test_the_limits_of_several_studies_leave_a_planned_share_at_each_site`, the two tests of `one_site_s_retries` in `tests/studies/test_reservations.py`, and the seed.
