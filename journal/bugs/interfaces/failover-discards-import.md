# A failover discarded a slow import

Found by an independent tester of [the leases' fix](../rounds/pruned-trial-started.md) (a model), which caused it. The leader failed just before the
trainers' imports ended. Every site stopped its trainer and imported it again, and the evaluation missed its deadline.

**Cause.** `may_call_trainer` required a synchronized connection as well as the lease.

**Fix.** The lease suffices. P3 never rested on the connection: a silently cut site takes itself for synchronized, so every leader
awaits the lease of a site that has not acknowledged a release. A lease has at least 13 s minus a round trip left when its leader fails,
and each new leader renews it.

**Not chosen.** Holding the imported process until the next grant. It gains only after 13 s without any leader, and the wait would have to be
kept out of the trainer's timeout and measured durations.

**Cost.** A disconnected site can start, until its lease ends, a training that has become useless.

**Test.** `test_an_import_that_ends_during_a_failover_is_not_discarded`. With real processes, all 8 sites imported twice before the fix, and once with it.
