# An extension made the list of studies unreadable

Found by an independent tester of the clients (a model). `extend` logged `budget_fraction = 1.0000000000000002`, which every client then
refused to decode.

## Cause

A sum of floats was stored in a definition without its bound.

## Fix

The fold limits the value to 1, which also repairs existing logs.

## Cost

None.

## Tests

`test_a_logged_budget_fraction_above_1_is_listed`
