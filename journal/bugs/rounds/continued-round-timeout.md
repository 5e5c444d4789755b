# A late handshake doubled the wait for a continued round

Found by a fixer (a model) in seed 84010910, which [a stricter classification](../testing/failing-seeds.md) could not assign. The bug came with
[the continuation of planned rounds](repeated-leader-faults.md), so 0.3.0 lacks it.

A new leader reached K sites only 4.4 s into its term. One participant's repeated escrow was missing, since the leader ignores one that precedes
a reconnected site's `Sync`. The round kept its evaluation for the remaining 3 s of the deadline, while other rounds took 0.4 s each.

**Cause.** The round was to fail one round trip after K sites had synchronized. That round trip was measured from the term's start, and so included any outage.

**Fix.** It fails once K sites have answered the term's first barrier. Without an outage that is about the same moment, so no cost is expected.

Tests: `test_a_delayed_handshake_does_not_extend_the_timeout_of_a_continued_round`, and the seed in `test_a_schedule_keeps_p4_without_a_stall`.
It was shown in virtual time only.
