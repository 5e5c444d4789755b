# One `create` ended a majority of the replicas

Found by three independent testers (models). `total_noise = 1e-200`, or an integer above 2^64 in a float setting, ended the leader, and the
client's retry ended the next.

## Cause

The planner's square and MessagePack overflowed, and only expected errors were caught.

## Fix

Any exception before the state changes is answered with 500, which clients do not retry. New definitions have lower bounds, in a type of
their own so that logged ones still decode. Such integers become floats.

## Cost

`total_noise`, `budget_fraction` and `seconds_per_epoch` below 1e-12 are refused.

## Tests

`tests/api/test_request_bounds.py` and `tests/deployment/test_extreme_requests.py`
