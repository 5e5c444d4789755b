# The steps to replace a replica discarded a single replica's log

**Found by:** an independent tester of the operator's tools (a model), by reading.

**How it showed:** With real processes and one replica, "the new one with an empty data directory" left no study, and the sites refused the replica.

**Cause:** The procedure assumed peers from which the new replica copies the log. An empty replica cannot tell this from a new consortium.

**Fix:** The procedure and the output of `replace-replica` say to keep the data directory, or to restore a backup. With real processes, each kept the ended study and completed a new one, without an alarm.

**Cost:** None.

**Test:** `test_a_single_replica_is_told_to_keep_its_log`.
