# After a reboot, sites with replaced keys did not count in the check of the log

Found by an independent tester of the operator's tools (a model). With K = 8 of 12 sites connected, nothing was released until a ninth started.

**Cause.** The check counts the unchecked sites of each suspected roster by index, and a new key has a new index. The old entries stayed unchecked for good.

**Fix.** A site keeps its ledger across keys, so its `Hello` also checks the earlier entries of its name, unless the ledger is empty. The notice counts alike. There is no cost.

**Test.** `test_a_site_with_a_replaced_key_confirms_the_log_if_it_keeps_its_ledger`.
