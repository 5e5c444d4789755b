# Two releases after their deadlines

**Found** by a sweep of about 44,000 seeds: 970003777 with a frozen leader, and 970014637.

## A grant that waited during a pause

**How it showed.** The only replica was paused for 19 s, with its monotonic clock. Four totals were released 16 s after their deadline.

**Cause.** The pause began between a step and its messages. So the one site with a bound on the log's time got that bound 19 s late, and seemed to confirm that no time had passed: the leader took the pause for a step of its wall clock.
The site knew how long the grant had taken, but only `Hello` reported that. For a later bound, the leader assumed one round trip.

**Fix.** `BarrierAnswer` reports the lag with the bound. A lag at its maximum of 15 s refutes no wall clock.

**Cost.** One byte per heartbeat, in protocol 6.

## A small step back during an outage of all replicas

**How it showed.** A wall clock stepped back by 0.7 s while all replicas were down. Two totals were released 0.4 s late.

**Cause.** The sites' bounds give an interval of two round trips, and any wall clock within it was believed.

**Fix.** If no replica's process has run through the outage, the time is the interval's end, but at most 1 s after a wall clock within it. No rule can be both exact and safe: a right clock with slow uplinks gives the same readings as one that is 0.7 s behind with slow downlinks.
P4 allows an early deadline after an outage of the majority, but no late release.

**Cost.** Such an outage shortens the open deadlines by about one round trip, and at most 1 s. Without that limit, the median gain of the log's time in 133 new seeds with such an outage rose from 0 to 0.38 s,
and 4 seeds instead of 2 exceeded the checker's tolerance. Seed 91500258, with delayed handshakes and right clocks, gained 3.9 s.

**Wrong guess.** The later of the leader's wall clock and the replicas' median passed the seed at no cost. But it failed when all three clocks stepped, and a single replica has no median.

**Tests.** `test_a_grant_that_waits_during_a_pause_of_the_leader_delays_no_deadline`, `test_a_small_step_back_during_an_outage_of_all_replicas_delays_no_deadline`.

**What remains.** If nearly all sites restart too, only the wall clocks measure the outage. A step back of over 1 s still hides in a delay of the sites' messages that is as long.

[Three further seeds](late-release-after-step-back.md) had other causes.
