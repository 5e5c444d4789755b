# A damaged cache ended the leader's process

Found by an independent tester who followed up earlier leads (a model). A warm start from a study whose cache file was damaged or deleted
made the leader exit.

## Cause

Nothing caught the error of a read inside a step. The remedy was a restart.

## Fix

The archive records each failed read, from any thread. The replica then ends its term, deletes its snapshot and replays the log in the same
process. Rebuilding only that study was rejected: rounds mix studies, so it needs the same replay.

## Cost

A single replica serves nothing during that replay.

## Tests

`test_a_damaged_cache_is_rebuilt_from_the_log`, and `tests/deployment/test_damaged_replica.py`
