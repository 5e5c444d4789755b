# A diverged model of 0.3.0 was exported before the agent's first start

**Found by:** an independent tester of the operator's tools (a model), by reading the code.

**How it showed:** After the upgrade, `export-model` wrote a diverged confirmation's empty checkpoint and exited with 0, until the agent had run once. On standby, it never does.

**Cause:** Only the agent compared the records of 0.3.0 with the ledger's scores.

**Fix:** The export does so too, in memory. With a damaged ledger, it warns and exports.

**Cost:** Such an export reads the whole ledger.

**Test:** `test_the_upgrade_keeps_a_model_with_the_worst_metric_unless_it_is_empty`.
