# A definition with 30,000 configurations blocked each leader

Found by independent testers of the clients and of the guards (models). Completing the configurations blocked the event loop until the term
ended, at every retry.

## Cause

The limit of 1,000 per request applied only to `enqueue`.

## Fix

It applies to new definitions, and is checked before any configuration is completed.

## Cost

Larger lists need further `enqueue` requests.

## Tests

`tests/api/test_request_bounds.py`
