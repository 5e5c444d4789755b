# A large batch excluded its study from the next small ones

**Found** by a model, in a run of `degraded_links.toml` with 240 real sites: one study opened nothing for 10 s.

**Cause.** Slow rounds had overloaded the demand bound, which then admits 104 offers per heartbeat so that no study starves. But those offers follow the virtual times.
In the step before, with room for 3,851 offers, that study had got one batch of 96 more than others. At 3 offers per study and heartbeat, they needed a minute to catch up.

**Fix.** Without queues at the sites, a study's lead is cut to just under one batch of the current step, and batches are rounded down, so that the limit has one for every study.
With queues, the virtual times are slot time, and debts remain.

**Cost.** A study's debt of at most one batch is forgiven whenever the limit falls.

**Test.** `tests/scheduling/test_few_offers.py`. Its second test checks that priorities still hold with one offer per step.
