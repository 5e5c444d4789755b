# A promoted confirmation gave sites different trainer calls under one digest

Found by a model tester, with eight real training back ends. A confirmation opened at rung 0 at all sites but one, and was then promoted. Those sites resumed their checkpoint, and the one
trained from epoch 0, so totals of whole groups measured that site without an exposure charge: 0.830 for a score of 0.83.

## Cause

The digest covers the terms, the settings, the number, the rung and the confirmation flag. The calls follow from those only if the trial's checkpoint does too, and sites accepted a confirmation at any rung and on a promotion.

## Fix

- A confirmation must be a new trial at its study's last rung, as an honest coordinator's always is.
- The same mistake existed across rosters: a trial could continue under terms with other `rung_epochs`, and only an asynchronous deletion kept its checkpoint from being resumed. A trial now continues only with its stable id, its number and equal terms.
  The checkpoint's key already covers the settings and the confirmation flag.
- A site declines a study whose `maximize` contradicts its built-in metric. The coordinator could have made a divergence the best score.

It costs no bytes, latency or exposure. Tests: `tests/lying_coordinator/test_trial_identity.py`.

## A lead that is no bug

A late confirmer cannot check the effective size of K/3, since it may lack the study's weights. It need not: it reveals shares only with a proof that each survivor submitted under this digest,
there are at least c + 2 survivors, and an honest one has checked the least size over all survivor sets that meet the floor. The manual had credited the check to the confirmers.
`test_late_confirmers_cannot_finish_a_plan_below_the_effective_size` shows it.
