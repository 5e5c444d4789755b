# An extension's share follows late reports, instead of estimating them

**Problem.** After a restore, `extend` estimated what absent sites had spent on the lost releases. Two fixes later, it still reserved
[0.023 instead of 0.0048](../bugs/budgets/raised-records-inflate-share.md), or [0.011 instead of 0.0054](../bugs/budgets/declining-site-inflates-share.md), and both entries showed that the log cannot tell.

**Decision.** Do not estimate. The share covers the reported spending, and is provisional until all sites have reported. A site gets no share for the study before its report.
The leader then logs `ShareRaised`, up to what other studies have left. `LostPrecision` is deleted. Both cases now give the share of their controls.

An [earlier entry](../bugs/budgets/extension-before-reports.md) rejected this for two reasons. The race with declines is gone, because the site never sees the old share. The share can still rise
above what the user was told, but only by what had been spent before the command.

**Cost.** One record per late site and extended study. If other studies have reserved everything meanwhile, that site leaves the extension early.

## Issues that are limits

- [A quarter of the trials](../bugs/budgets/quarter-trials-noise.md) cannot halve the noise of a small study. The documents now give the real ratio, and a test checks it.
- [Smaller added sites](../bugs/budgets/small-sites-end-study.md) shorten a study without `record_cap`, since K, the noise or the share must yield. With `record_cap` it stays a bug.
  Record counts in the signed roster would fix it, but would show them to every site. Accepting the unplanned weight would bring back a wrong mean.
