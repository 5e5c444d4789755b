# `audit` reported a broken P2 after a policy change

**Found by** an independent tester who followed earlier leads (a model), after removing a dataset and after setting `epsilon = 0`.

**Cause.** All past spending was judged by the last policy.

**Fix.** Each charge is judged by the profile that the site had declared at its log position.

**Cost.** `--policy` says nothing about the past, so spending above its budgets is a note and no finding. Charges from a history that
a restore discarded have no profile, and count only towards later sums.

**Test.** `test_audit_judges_each_charge_by_the_budget_of_its_time`.
