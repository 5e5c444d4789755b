# `Client.close()` blocked another thread

Found by an independent tester who followed up earlier leads (a model). A call in progress never returned.

## Cause

The event loop was closed with its tasks pending.

## Fix

They are cancelled first, and their callers get `RuntimeError`. A lock orders new calls against the close.

## Cost

None.

## Tests

`tests/api/test_client_close.py`
