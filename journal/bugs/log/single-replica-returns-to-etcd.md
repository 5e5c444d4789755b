# A single replica could not return to an external etcd

Found by an independent tester of the core (a model). After one run without `--etcd-endpoint`, the next one with it exited: "One of them is corrupt".

**Cause.** The log kept the digest which says that this etcd's tail is current, although the SQLite store had appended entries.

**Fix.** The SQLite store clears that digest when it opens the log, which costs one sync.

**Test.** `test_a_single_replica_returns_to_an_external_etcd_from_sqlite`.
