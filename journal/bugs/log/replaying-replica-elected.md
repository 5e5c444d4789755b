# A replaying replica won the election

Found by an independent tester of the core (a model). In a rolling restart, `status` called it ready, and nobody served until its replay
ended.

## Cause

The election, `status` and `/readyz` had three definitions of having caught up. One counted entries, and was not reset by a reload.

## Fix

The replica reports its applied index. It is replaying from a reload until it reaches the head, and whenever an entry has waited 2 s. One
function gives the reason to the election and to both checks, which also require a vote.

## Cost

If every replica replays, none leads until the first has finished.

## Tests

`test_a_replica_that_replays_the_log_is_neither_ready_nor_elected`
