# An upgrade ends a running study whose owner's quota has fallen

**Found by** an independent tester of the quota changes (a model), on real processes. Under 0.5.0 an operator lowered a quota below what a running study with `total_noise` held,
which takes nothing from it. After the upgrade the study ended as `budget_exhausted`, at 6 of 20 trials.

**Cause.** Format 5 logs no reservation, so the first leader logs one. It treated the study like one that had preceded the sites' budgets, and limited the reservation by today's quota.
It also asked the search before it had logged the reservation, one per step, and the answer for a budget of 0 ended the study.

**Fix.** If K sites had declared their present costs when the study was created, its quota was checked then, and only the other studies' shares limit its reservation.
A study asks for no advice, and queues no external request, until it has the reservation.

**Wrong guess.** The first change alone seemed enough. The test showed that the study then had its full reservation, and had still ended with no trial.

**Cost.** A study that 0.5.0 accepted through its own quota bugs keeps what it was granted.

**Test.** `test_a_lower_quota_takes_nothing_from_studies_without_a_logged_reservation` in `tests/studies/test_holdings.py`.
