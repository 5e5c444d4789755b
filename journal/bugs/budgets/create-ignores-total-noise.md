# `create` ignored what studies with `total_noise` had spent

**Found by** an independent tester of the clients (a model). With 64% of every budget spent, `budget_fraction = 0.8` was accepted.

**Cause.** The check summed shares, and such a study has none.

**Fix.** `create`, `extend` and `confirm` also require the share to be free at the sites: after their recorded spending, and what
unfinished studies still need. A study with `total_noise` is estimated by successive halving, and is refused if it would take an
unfinished study's share. A tester of the fix (a model) found that `confirm` and `extend --max-epochs` needed that check too.
As many sites as a plan can have outliers may fall short, since otherwise one site could block every study.

**Cost.** The estimate is no limit: the search may promote more trials than successive halving does.

**Test.** `test_creation_counts_the_spending_and_the_plans_of_studies_with_total_noise`.
