# One failure in a conditional branch blocked the whole trainer

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** A trainer failed only for SGD with a momentum above 0.9. Every site then blocked all its settings.

**Cause:** Probes merged the failure with the nearest success, which gave SGD a setting of Adam. All such probes failed, so no
setting was a cause.

**Fix:** A probe omits the settings whose `when` in the policy it contradicts.

**Test:** `test_failure_in_a_conditional_branch_blocks_only_that_branch`.
