# A background task that raised an error stayed stopped

**Found by:** a reviewer of the code (a model). It was reproduced only with injected errors.

**How it showed:** After an unexpected error, a slot, the health checks, the watch on the code or the keeping of models ended until the agent's restart. The site stayed connected, and its evaluation stayed running.

**Cause:** The tasks had a callback that only raised an alarm.

**Fix:** `WorkerGroup` restarts a task after 5 s, doubling up to 5 min. A restarted slot first returns its evaluation as interrupted, or as failed if that was a retry, so a charge covers no further call.
A check whose slot raised the error gets a failed training, instead of waiting without end. A study whose model raises an error waits behind the other studies.

**Rejected on paper:** Returning the evaluation at once. One that always raises the error would then stop each slot in turn.

**Cost:** None in normal operation.

**Tests:** `tests/site/test_worker_restarts.py`.
