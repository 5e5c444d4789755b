# A follower whose clock was once slewed moved the log's time

A tester (a model) let a time daemon slew one follower's clock forward by 12 s, and later stopped the leader. The next term began 12 s ahead. A site that was cut off then started a pruned trial under its valid lease,
and an evaluation was abandoned 15 s into a deadline of 25 s (bug 155).

**Cause.** On Linux a slew also changes the monotonic clocks, by up to 10%. A replica's bound on the log's time was the maximum over its whole life, so it kept the sum of all forward slews.
The same mistake was in the lease itself: its margin of 0.5 s covered a difference of 3% between the rates of the site's clock and the leader's.

**Fix.**

- A confirmed record replaces the evidence that is over 1 s older. Unconfirmed records replace none, because they can lack an outage that this replica has measured.
- A site uses its lease for (15.5 s - 0.1 s) x 0.9 / 1.1 - 0.4 s = 12.2 s by its own clock. The last term is the delay until the trainer's call. That ends before the leader's wait at any rates that the kernel permits. Jumps of the log's time never counted towards a lease.

| Option | Why not |
|---|---|
| `CLOCK_MONOTONIC_RAW`, which no daemon slews | It omits suspensions, and its uncorrected drift against the wall clock would be logged as pauses. |
| Let the leader wait 18.4 s | Every absent site would delay prunes by 3 s more. A shorter lease matters only if a site has had no leader for 12.2 s, and a failover takes up to 8 s. |
| Count the whole time between terms as skipped | Each failover would restart the wait for a lease, and the deadlines would still move. |

**Cost.** No message changes, so it costs no bytes or exposure. A site without a leader starts no training after 12.2 s instead of 15 s.

**What remains.** A deadline that runs during a leader's slew is up to 10% shorter or longer. If most sites are slewed forward, the log follows them once, which shortens the open deadlines, but no lease.

**Tests.** `tests/coordinator/test_slewed_clocks.py`.
