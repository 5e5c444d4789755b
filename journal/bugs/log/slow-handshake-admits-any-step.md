# Slow handshakes let any forward step expire the deadlines

**Found** by sweeps of about 59,000 seeds: 982003413, 982009045 and 991006741.

**How it showed.** The log's time gained 110 s, 55 s and two hours, which were the steps of the wall clocks. Before that, a new leader's handshakes had taken 15 to 22 s, because of its own pause or of delayed messages.

**Cause.** A regression of [an earlier fix](late-release-after-clock-fault.md#a-grant-that-waited-during-a-pause). Sites report the lag of their bounds up to 15 s, so a lag of that value refutes no wall clock.
But the rule compared the sum of that lag and the handshake with 15 s. The leader measures the handshake itself, without a limit.

**Fix.** Only the sites' lag is compared.

**Cost.** None. A step within the handshakes' delay still counts.

**Tests.** `test_slow_handshakes_refute_a_step_beyond_their_delay`, `test_slow_handshakes_let_no_larger_step_advance_the_time`.

**What remains.** In seeds 982032228 and 992000334, a pause of 28 s delays every site's first grant, so the lag is at its maximum, and a later step counts in full.
