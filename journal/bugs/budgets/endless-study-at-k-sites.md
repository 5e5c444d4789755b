# A study never ended once about K sites had budget left

**Found by:** one real run of `scenarios/faults/budget_exhaustion.toml`, whose log was lost.

**How it showed:** From 215 s on, 35 studies each had one evaluation, which was abandoned at its deadline and replaced. In virtual time, with 24 of 36 sites left, K = 24
and 15% dropouts, four studies abandoned 960 evaluations in 400 s, and had 11 to 22 releases each. That the real run had this cause is likely, but not shown.

**Cause:** Only a release spends budget. With exactly K sites left, one dropout prevents it, so no further site runs out. K sites can serve a study, so no rule ended it.

**Fix:** `scheduling/dropouts.py` counts the deadlines in a row at which an evaluation lacked K sites only by final declines and dropouts together. After 8, or 20 if only policies
declined, the study ends as it does with fewer than K sites. A deadline counts once, however many evaluations were open, since releases precede the abandonments of the same batch.

**Cost:** A study of which one evaluation in three is released, and which has only one open, ends after about 25 more releases. A study that no site has declined still waits.

**Tests:** `test_a_study_ends_if_dropouts_prevent_every_release_of_the_sites_that_have_budget_left`, and `test_a_study_completes_on_exactly_k_sites_despite_occasional_dropouts`.
