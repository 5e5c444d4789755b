# Two repairing replicas waited for each other

**Found by:** an independent tester of recovery (a model).

**How it showed:** Two replicas had different damaged entries, and the third was down. Neither repair ended.

**Cause:** A replica served nothing during its repair, and one damaged entry made its whole page unreadable.

**Fix:** A repairing replica serves `ReadArchive` from its damaged file, with pages that end before the damage. A repair that lacks
an entry also asks the replicas that give no status. Each page must still continue the receiver's hash chain.

**Second case:** Another tester of recovery (a model) found the deadlock again when one of the two ran from its snapshot. A running replica
answered a page with a damaged entry with nothing, and then waited for an intact peer. It now serves the entries before the damage too.

**Rejected:** Serving `GetStatus` too. Elections and the formation of an etcd cluster would count a replica that runs no store.

**Cost:** A hung replica can delay a repair by the archive timeout of 20 s for each entry that no running replica has.

**A damaged hash** made two entries of its file unusable, since an entry is verified against the stored hash of its predecessor. A repair and `--allow-lost-entries` now recompute it,
and the next entry's hash confirms the result (`test_a_damaged_hash_makes_no_entry_unusable`).

**Tests:** `test_two_repairing_replicas_supply_each_other_within_one_page` and
`test_a_running_replica_supplies_the_entries_before_its_own_damage`. With three replica processes, the second case accepted no command in 60 s
before the fix, and accepts them after it.
