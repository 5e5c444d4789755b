# A new key, or a slightly lower budget, gave users back their spent quota

**Found by** a tester (a model), in a random run on real processes. 0.5.0 did not have it.

**How it showed.** After the smallest of 8 sites replaced its key, or lowered its epsilon by 1%, a user's ended study held 0.056 instead of 0.174. That user then spent 0.416 of the site's budget, with a quota of 0.333.

**Cause.** A study holds what the costliest site that [its plan covered](../../decisions/holdings.md) has charged. A site with a new roster entry, or with any higher costs, was covered by no earlier plan.
That rule keeps one site from putting every user above the quota, but it also dropped what the site had paid. The reservation of a running study with `total_noise` moved to the next site too.

**Fix.** Such a site counts with at most what the plan's costliest site would have paid for the same evaluations. That rate follows from the study's record: its share, or its first reservation, per unit of precision.
Until a new key has connected, the site's earlier entry counts. The tester's script now ends with 0.314 and 0.315.

| Option, on paper | Why not |
|---|---|
| A new key inherits the coverage by name | It leaves the policy changes |
| Ignore changes below some percentage | A larger one still frees the quota |
| Store each site's earlier budgets | A new format |
| Count the site up to the study's `budget_fraction` | A lower budget would take back what ended studies have returned, and `total_noise` has no such bound |

**Cost.** A site that joins later with a smaller budget can raise a holding to that planned cost, if the costliest site missed evaluations.

**The fix caused a bug**, which a tester (a model) found. It derived the evaluations from each site's charges at its present record count. Five times the records at one site raised the bound 25-fold, so another site's lower epsilon took a holding from 0.023 to 0.568.
The bound now uses the log's evaluations. A site's own charges count up to twice those, which its last attempts can explain. So only a site that both gains up to 41% more records and lowers its budget can still raise a holding, at most twofold.

**The same mistake after a restore**, by that tester: a lost study held only what a regular site had paid, 0.054 for 0.168. It now holds the highest charges among the sites that a new plan would cover.
The first version sought those at the noise floor, where no site is an outlier, and held 0.72 for 0.045. It now compares their costs alone.
One site's report counts at most as its cost ratio times the regular sites' charges. A site that lowers its budget later does raise that holding, until it is an outlier, because no record has the lost plans.

**And while a site is on standby, or has `epsilon = 0`,** by that tester too: a user then spent 0.42 there. A site that has paid for a study now counts in both cases, without a budget at the planned cost.

**What remains.** A revoked site counts for no study. If it returns, a user can hold more than the quota (`test_a_site_that_returns_after_its_revocation_keeps_the_quota`).
Counting it for good was rejected on paper: most revocations are final, and users would keep holding a budget that nobody can spend.

**Tests.** `tests/studies/test_changed_costs.py` and `test_lost_studies.py`. The property test had no such changes. From seed 10,000,000 on it has them, and seed 10000005 fails without the fix.

**Still open.** A site that alone has paid for retries replaces its key, and a user reserves all free quota before it connects. That user then holds 0.02 to 0.045 more than the quota at that site, which in the two traced seeds equals the retries.
The property test found it in 4 of 20,000 seeds, and no fix was tried. The expected failure is `test_charged_retries_count_while_their_site_replaces_its_key`.
