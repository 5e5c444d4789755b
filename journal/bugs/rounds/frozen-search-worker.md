# A frozen worker stalled its studies

Found by an independent tester of the core (a model). With a follower's search worker stopped, its studies waited without end.

## Cause

No call to a worker or to a peer's handler had a timeout.

## Fix

A search or unmasking worker with a pending call is killed after 5 s in which it neither ran nor waited for a core, or after 600 s in one
call. The request then moves or is retried. One fixed timeout would have to be either too long for this case or too short for a large fit on
a busy machine.

## Cost

The replacement fits its models again.

## Tests

`test_a_hung_worker_process_is_replaced`
