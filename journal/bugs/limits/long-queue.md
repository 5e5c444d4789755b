# A long queue of configurations slowed every step

Found by a model that traced the slow answers in bug 22's control. They came before the snapshot, while the script enqueued.
With 200,000 enqueued configurations, which is legal, a step took 0.9 s, and every request to the search had 19 MB.

**Cause.** The study's driver listed the pending configurations several times a step, with sorts, and compared rows in Python. Each request carried the whole queue.

**Fix.** The driver keeps the list until the queue or a trial changes. `match_codes` filters rows by a hash in NumPy before it compares their bytes.
A request carries the configurations that its steps can start, and the count of the others.

| 200,000 configurations | Before | After | After, at 980,000 |
|---|---|---|---|
| A step, s | 0.93 | 0.034 | 0.11 |
| One more `enqueue`, s | 0.95 | 0.13 | 0.28 |
| A request | 19 MB | 6 kB | |

The log of that run is the same.

**Wrong guess.** The snapshot of 2,000 studies was suspected. During its 10 s, the leader kept its term and answered within 30 ms.
That control, which had once found no leader, passed three times after the fix. Whether the queue caused that failure is not proven.

**Cost.** An `enqueue` is still linear in the queue.

**Tests.** `tests/studies/test_long_queue.py`.
