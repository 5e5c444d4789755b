# One failed request delayed a failover by 4 s

Found by a fixer (a model), in 16 failovers of real processes with 24 sites and too few cores. The leader was paused just as another replica restarted.
The candidate logged that the other etcd members did not confirm its term, and the next term began about 7 s after the pause.

**Cause.** A candidate reads its claim from each etcd member, which 0.3.0 did not. It asked each member once. If the only other live member failed that request, the candidate
awaited the paused one for 3 s, gave up its term, and slept for 1.2 s. That this happened in the real run is inferred from its log, which omits the request's error.

**Fix.** A failed request is repeated while another member's first request is pending. The same answers as before confirm a term.
If the repeated request hangs too, a claim is given up after at most 6 s instead of 3 s.

Test: `test_a_failed_confirmation_is_retried_while_another_member_hangs`, with real etcd members and injected errors.

The comparison of etcd members, and its tests, were later [deleted](../../decisions/old-disks.md).
