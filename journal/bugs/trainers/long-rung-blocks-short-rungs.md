# A timeout in a long rung blocked the short rungs of all studies

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** After a timeout from 1 to 90 epochs, sites blocked `epochs >= 2`, although 27 epochs had just worked.

**Cause:** A resumed training's region started right above its `completed_epochs`.

**Fix:** It starts above the longest success within it. If no setting is a cause, the site also bisects the epochs in sixteenths
of `max_epochs`.

**Cost:** Up to 4 more trainings in idle slots per such failure.

**Test:** `test_failure_of_a_long_rung_blocks_no_shorter_rung`.

**Same mistake:** A timeout of only the confirmation also blocked the last rung. If resumed trainings of those epochs have worked, the
region now holds only calls from epoch 0 (`test_failure_of_only_a_confirmation_blocks_no_resumed_rung`).
