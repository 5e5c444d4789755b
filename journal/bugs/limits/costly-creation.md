# A creation's time grew with the studies times the open evaluations

Found by a model with [`benchmarks.leader_limits`](../../decisions/stated-limits.md). At 1,000 sites and 250,000 open evaluations, one `study create` blocked the leader for up to 0.59 s.

**Cause.** The planner prices what each running study holds. It scanned all open evaluations twice per study, and unpacked their charges.

**Fix.** `Holdings` prices the open evaluations of all studies in one pass. At 80,000 evaluations, the median creation takes 24 ms instead of 78 ms, and 200 of them 5.6 s instead of 16.3 s.

**Tests.** `tests/studies/test_holdings_cost.py`. The benchmark's log at 240 sites has the same checksum.
