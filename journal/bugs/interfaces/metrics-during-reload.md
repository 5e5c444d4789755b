# /metrics answered 503 while a replica reloaded its state

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A scrape failed during a restart. A request that was forwarded during a shutdown also logged a traceback.

**Cause.** Every metric was read from the state, and the forwarding session closes before the last handlers end.

**Fix.** Without a state, the response has the leadership and process metrics. A late forward answers 503.

**Test.** The last two tests in `tests/api/test_request_limits.py`.
