# A diverged winner of 0.3.0 was exported as an empty model

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** 0.3.0 trained the winner of a cancelled study, which diverged before its first save. After the upgrade, `export-model` wrote an empty `checkpoint/` without a warning.

**Cause:** [The migration](upgrade-withholds-model.md) recognizes a divergence by the ledger's score, and trusted a model without one. A winner that is trained after its study has none, nor has any model after a lost ledger.

**Fix:** Such a model is withheld if its directory exists and is empty, and is otherwise exported with a warning.
Training it again was rejected, because a trainer that saves elsewhere would overwrite its model.

**Cost:** An optional field. If a trainer never saves in the checkpoint, the settings of such a winner are only in `site studies --json`.

**Test:** `test_the_upgrade_does_not_trust_a_model_without_a_score`.
