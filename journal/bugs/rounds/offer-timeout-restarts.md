# Each new leader restarted an offer's timeout

**Found** by a design review (a model), and then by the repaired checker: it was the first cause in the seeds, with two fifths of the failures among 6,000.

**How it showed.** An offer that lacked K sites stayed open while leaders changed more often than once per deadline, or while no leader could confirm the log's time.
A study whose last K sites kept dropping out never ended, since that needs 8 or 20 deadlines under one leader.

**Cause.** Both counters were in the leader's memory, and the timeout ran only in confirmed time.

**Fix.** `OfferTimeoutsChanged` logs when an offer starts and stops lacking K sites, and `DropoutPeriodStarted` each period of dropouts.
A leader neither starts nor ends a timeout in its first 2 s + 3 round trips, or while a `Hello` is pending, so a failover logs nothing and abandons no offer whose sites are back.

**Cost.** One record per change. Time in which no replica runs counts only once K sites have confirmed it, so 2 of 6,000 new seeds still fail this check.

**Tests.** `test_an_offer_without_k_sites_is_abandoned_despite_failovers`, and `tests/virtual/test_inherited_state.py`.
