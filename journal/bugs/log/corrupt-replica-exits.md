# A replica with corrupt data exited instead of rejoining

Found by an independent tester of the core (a model). An empty or missing etcd write-ahead log, or a damaged `log.sqlite`, ended the replica
at every start.

## Cause

Corruption was a list of etcd's messages, and nothing handled a damaged archive.

## Fix

A repeated exit of etcd leads to a rejoin unless its message names the environment. This reverses [an earlier
choice](../../decisions/replica-recovery.md#failures-that-are-not-corruption): either list is incomplete, but a needless rejoin loses nothing, since a
quorum of the others commits it first.

A damaged log is rebuilt from its own intact pages and the other archives. Discarding it was rejected: it can be the only reachable copy of
most entries.

A tester (a model) found two changed bits that SQLite accepts at first: in the schema's text, and in the header's write version. Both count as damage.
A changed format version cannot be told from a later release's, and still stops the replica.

The same tester showed that replicas which had only lost `log.sqlite-shm` waited for each other. A log that verifies to its end needs no peer. Replicas
with damaged entries still need one that is not itself under repair.

## Cost

An unknown failure of the `etcd` program removes its member before the replica exits. A replica has no vote during a repair, and needs space
for a second log.

## Tests

`tests/store/test_etcd_recovery.py` and `tests/deployment/test_damaged_replica.py`
