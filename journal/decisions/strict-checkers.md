# Three checkers that had become looser

A reading of the checkers against 0.4.0 found three gaps. A model that had written none of that code closed them.

| Gap | Now | Shown to fail by |
|---|---|---|
| A total counted as unmasked at the t-th reveal, also of sealed shares, and confirmations counted at any time | K active sites must have confirmed *before* the first share is readable, and t must reveal. Sealed shares are readable at the K-th. | `test_t_reveals_must_follow_k_confirmations`, `test_sealed_shares_are_late_unless_k_sites_sent_them_in_time` |
| Results were checked only after a conversion with right wall clocks | Each record's and each evaluation's served time must also equal its leader's wall clock: to 1 ms, or to 1 s in a run with steps | `tests/checker/test_clocks.py` |
| A `ClockRead` had no crash point, latency or snapshot | It is appended like any record | The same |

No seed drew `FreezeLeader`. A new draw would have changed the pinned seeds, so each scenario with a paused leader now also runs with frozen ones.
A frozen leader lags until the next heartbeat by design, so `check_log_time` allows that lag. The checker of P4 does not.

Seeds 87047122 and 87048545 were the checker's fault, as guessed: a report with the same virtual time as the wipe that stopped its process counted as a later one.

## What the stricter checks found

| Finding | Outcome |
|---|---|
| After a freeze of the only replica, a round can end, or a deadline start, before a heartbeat corrects the time: seeds 505 and 2048, of about 500 runs with a freeze | A known issue. The limitations had only a pause after the last shares. |
| A term's first records precede its `ClockRead`, so a crash between them leaves them with the previous leader's dates | Harmless, and exempt from the check |
| The log's time decreased by 10 s (seed 2499) | A wrong alarm: the harness subtracted two overlapping freezes twice |
| The added 10 ms shifted three pinned seeds | 91500440 and 87035839 meet their known issues again, and 87049087 no longer does. Nothing was fixed or broken. The test of faults throughout a closing window passed by chance too, and now has three epoch lengths. |

Options for the freeze, on paper:

| Option | Why not |
|---|---|
| Hold releases after a forward step of the wall clock | Many hypervisors stop that clock too, and each honest step would delay all rounds by a heartbeat |
| A site withholds shares by its own bound on the log's time | A site that stays ahead of a term, because most others restarted, would never reveal in it |
| Sites add their bound to `Submit` and to their shares | Best: it leaves only the documented limit, for 9 bytes a message. It does not help a deadline that starts before the first such message. |
