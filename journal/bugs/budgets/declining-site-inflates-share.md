# A site that declined a study inflated its extension's share

**Found by** a model that read [an earlier fix](raised-records-inflate-share.md).

**How it showed.** One of 4 sites had too few records for its planned weight, and declined the study. It was absent after a restore that lost releases.
`extend` then reserved 0.40 of the budgets instead of 0.0054. This was reproduced with the real cores in virtual time, not on processes. No budget is overspent.

**Cause.** Only a site that had spent nothing counted as declining, and an absent site is assumed to have paid for the lost releases.

**Fix.** The leader applies the sites' rule for weights to their profiles. A site that fails it raises no share, whatever it has spent.

**Open.** A site can also decline by its policy, which the log lacks. With 60 records instead of the planned 100, the share is 0.011 instead of 0.0054.
Until it reports, the log is the same as for a site that took part in only the lost releases. Leaving both out would
[end the extension early](extension-before-reports.md) for that one. `test_an_absent_site_whose_policy_declines_a_study_raises_no_share` is expected to fail.

**Test.** `test_a_site_that_declines_its_weight_raises_no_share`.

**Later.** A [new design](../../decisions/provisional-shares.md) replaced this, and closed what was open.
