# Two repairing replicas waited for each other

**Found by:** an independent tester of recovery (a model).

**How it showed:** Two replicas had different damaged entries, and the third was down. Neither repair ended.

**Cause:** A replica served nothing during its repair, and one damaged entry made its whole page unreadable.

**Fix:** A repairing replica serves `ReadArchive` from its damaged file, with pages that end before the damage. A repair that lacks
an entry also asks the replicas that give no status. Each page must still continue the receiver's hash chain.

**Rejected:** Serving `GetStatus` too. Elections and the formation of an etcd cluster would count a replica that runs no store.

**Cost:** A hung replica can delay a repair by the archive timeout of 20 s for each entry that no running replica has.

**Limit:** An entry is verified against the stored hash of its predecessor, so a damaged hash makes two entries of that file unusable.

**Test:** `test_two_repairing_replicas_supply_each_other_within_one_page`.
