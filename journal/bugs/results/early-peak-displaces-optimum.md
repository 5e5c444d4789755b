# A peak at the first rung displaces the optimum (open)

**Found by:** a developer (a model), in seeded studies without sites, while reverting [a related change](outage-hides-narrow-optimum.md).

**How it showed:** Some settings score 0.92, 0.66 and 0.60 at their rungs, and the optimum ends at 0.87. With `max_epochs` for one candidate's confirmation,
3 of 8 studies recommended such a trial, unconfirmed, over the confirmed optimum. One confirmed such a trial, so a baseline of 0.67 won.

**Cause:** A release that exceeds the confirmed winner by `RELEASE_MARGIN` counts as better, whatever its rung. No confirmation is left to refute it.

**Not fixed:** That rule is what lets a study that ends early return a much better trial that the model underrates. Such a trial and an early peak have the same release.

**Test:** `test_a_peak_at_the_first_rung_never_displaces_the_optimum_with_a_small_max_epochs` is expected to fail.
