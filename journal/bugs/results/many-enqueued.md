# A definition with 30,000 configurations blocked each leader

Found by independent testers of the clients and of the guards (models). Completing the configurations blocked the event loop until the term
ended, at every retry.

## Cause

The limit of 1,000 per request applied only to `enqueue`.

## Fix

It applies to new definitions, and is checked before any configuration is completed.

A tester (a model) then blocked the leader within that limit, with 64 conditional settings. Their activation is now computed per setting instead of per
configuration: 0.14 s of CPU time instead of 2.15 s, with equal results in 3,000 random spaces. A step also stops taking commands after 0.1 s.

## Cost

Larger lists need further `enqueue` requests.

## Tests

`tests/api/test_request_bounds.py`
