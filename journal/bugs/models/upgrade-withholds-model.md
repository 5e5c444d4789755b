# The upgrade withheld a model with the worst metric

**Found by:** an independent tester of recovery (a model). No release had this bug.

**How it showed:** A site's confirmed model of 0.3.0 had finite predictions and a `sensitivity@0.9` of 0. After the upgrade,
`export-model` refused it as diverged.

**Cause:** 0.3.0 stored the worst score for non-finite predictions, so the migration took every worst score for a divergence.

**Fix:** The migration withholds a model only for a NaN score, or for a worst score with an empty directory. Any other model with
the worst score is exported with a warning, because the ledger cannot distinguish the two cases.

**Cost:** A model of 0.3.0 or earlier that was saved although its predictions were NaN is exported too, with that warning.

**Test:** `test_the_upgrade_keeps_a_model_with_the_worst_metric_unless_it_is_empty`.
