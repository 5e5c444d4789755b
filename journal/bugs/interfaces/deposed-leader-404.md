# A deposed leader answered 404

Found by an independent tester of the clients (a model). Reads that were queued while the leader lost its term reported existing studies as
unknown.

## Cause

They ran on the snapshot to which the state had been reset, before the replay.

## Fix

After a reload, reads get 503 until the state is back at its last committed index.

## Cost

Stale reads and `/metrics` get 503 during that replay too.

## Tests

`test_a_deposed_leader_answers_no_read_until_it_has_replayed_its_log`
