# A raised `validation_records` inflated an extension's share

**Found by** an independent tester of the rosters (a model), by reading [an earlier fix](extension-before-reports.md).

**How it showed.** After a restore, `extend` ran while one site had not reported. If another site had tripled its records, the share was 0.16 or 0.32 instead of 0.054.
That excess was reserved, so it could get this command or other studies refused. No budget was overspent: each site's filter of its total ignores shares.

**Cause.** The absent site's releases were estimated from each other site's whole spending, divided by its *current* price.

**Fix.** Only the charges that a site's first report adds to the log are converted, when they arrive. The absent site keeps its logged spending.

A lost charge can have the price of the backup or of the report, so it gives two bounds. They are equal at a site that changed nothing, and one such site decides. If every
reporting site has changed its counts between the backup and its report, the share covers the higher bound. The lower one alone would end the extension early if they changed first.
The reports are the same for many releases at the new price and few at the old one, so that excess remains: a tester of the kept models (a model) measured 0.023 instead of 0.0048.
`test_record_counts_that_all_reporting_sites_raised_do_not_inflate_a_share` is expected to fail.

**Cost.** Two numbers per site and study with lost releases, in the state and its snapshot.

**Tests.** `test_raised_record_counts_do_not_inflate_a_share`, `test_a_share_covers_lost_releases_that_all_sites_paid_at_raised_record_counts` and
`test_a_second_restore_keeps_the_share_for_an_absent_site`.

**Later.** A [new design](../../decisions/provisional-shares.md) replaced this, and closed what was open.
