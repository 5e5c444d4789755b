# Preparations that awaited absent sites filled the pool

Found by a fixer (a model) in seeds 82002353 and 85001156, which [a stricter classification](../testing/failing-seeds.md) could not assign.

Sites left during the preparation of several rounds, and another site returned, so that exactly K responded. The rounds had not invited that site, and could not finish.

**Cause.** They counted towards the pool's size until their timeout of 2 s + 3 round trips, so the leader opened no round, or only one, with the K sites.

**Fix.** While K sites respond, an unfinished preparation that invited fewer than K of them does not count. It is not aborted, because a silent site may only be slow.
The cost is a second set of preparations if those sites do answer.

Seed 82002353 now passes. In 85001156, a round with the K sites is prepared at 5.2 s, where none had opened by the leader's failure at 6.4 s.
That seed still fails: two evaluations miss that plan, and the failover precedes the next.

The fix misses an invited site that has reconnected, and so lost its request. In seed 87043938, such rounds still fill the pool, and a deadline of 6 s is missed.

Test: seed 82002353 in `test_a_schedule_keeps_p4_without_a_stall`. It was shown in virtual time only.
