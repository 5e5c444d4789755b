# A study spent 92% of a late site's budget

**Found by** an independent tester of the site agent (a model), with `budget_fraction = 0.1` and a small site that connected just after
`create`.

**Cause.** The share was one number for the study, computed from the sites that served it at that instant.

**Fix.** The leader sends each site the share and its logged spending, and the site declines beyond it. The ledger keeps each study's
spending, so the limit also holds across a restore. The planner's outliers get no share, as documented. A broadcast would have named
them to all sites, so `StudyShares` is a message per site. Enforcement by the leader was rejected on paper: it does not know what a site
has reserved.

A tester of the fix (a model) found four gaps. An extension did not clear the sites' declines, and computed its share without the
lost releases; sites now report each study's spending. A failure after a close bypassed the share. An outlier lost its exemption with
a new key, and at the upgrade; outliers now match by name, and are derived for earlier formats.

**Cost.** Such a site, and its group, miss the study's later evaluations, and a small consortium's study can end `budget_exhausted`. So can a
restored study, whose lost releases count. `extend` or `confirm` then finishes it.

**Tests.** `test_a_study_keeps_to_its_share_at_a_site_that_its_plan_did_not_know`, `test_a_study_keeps_to_its_share_across_a_restore`.
