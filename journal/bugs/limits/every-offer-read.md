# Every step read all sites' statuses of all offers

Found by a model with [`benchmarks.leader_limits`](../../decisions/stated-limits.md). At 1,000 sites, steps took 1.3 to 2.7 s while 140,000 to 190,000 offers awaited their deadlines.
It took 0.75 s at most before admission let the first offers await their deadlines.

**Cause.** `start_deadlines` built several arrays of offers by sites in each step, even if no deadline could start.

**Fix.** The counts of assigned, lost and ready sites decide whether most offers have K sites. Statuses are read only where sites have limited slots, in the order in which deadlines start, until the limit is reached.
No step over 0.1 s has it among its two largest parts any more, and all steps together take 37 s instead of 57 s.

**Cost.** If nearly all offers wait in the sites' queues while deadlines could start, a step still reads all of them.

**Tests.** `tests/scheduling/test_deadline_start_cost.py`. The old and the new function also ran side by side in most of the scheduling tests and in two scenarios with scarce slots, with equal results at every call.
