# One round, one phase, one table

## Problem

At `cf0e848` a round passed through three containers: `_PooledRound`, `_SubmittingRound` and `CommittedRound`. Its phase
was inferred from flags and optional fields (`has_routed_shares`, `is_prepared`, `_collector`, `repair`, `has_seeds`,
`totals`). The rule that carries P1, "before the commit only abort, after it only finish or abandon", was written nowhere
in the code. The engine called the planner and the planner called the pool, so neither could run without the other, and
the search benchmark kept its own copy of the rules.

## Options

These were compared on paper; only the third was built.

| Option | Why not, or why |
|---|---|
| Keep the containers, and add an enum for display | The enum would be a second source of truth |
| One class with a method per phase | About 25 fields, most of them valid in one phase only |
| A table of (phase, event), and one handler object per phase | A phase's timers and bitmaps exist only during it, and its constructor sends its requests |

`rounds/phases.py` has 11 phases and 4 events. Two tests check the table's shape instead of any behavior: it has no cycle,
and a committed round reaches `ABORTED` only through `ALL_EVALUATIONS_CLOSED`. The cost is size: `rounds/` grew from
980 to 1,580 lines, of which 110 are the interface and 80 the estimates that were in the planner.

The scheduler sees only `RoundEngine` (`rounds/interface.py`), which the virtual-time model implements with plain sums.
Before the scheduler was replaced, the new engine ran the 169 scripted and seeded tests of the old planner through a
throwaway adapter, and passed them unchanged.

## One estimate of durations

A duration is its round trips at the current estimate, plus a moving average of what rounds took beyond them. A plain
average of durations would go stale: after one outage it would close admission, and then no round would correct it. The
round trip is refreshed by probes, and each sample of the excess is capped at one hard timeout.

## Restarted sites

A restarted site has a new session, and `cf0e848` counted it as having lost its shares. With exactly K sites, one restart
made a committed round unfinishable. Sites now store their shares, and list the rounds in `Hello`. The leader counts a
restarted site as a holder **unless its `Hello` in this term lacks the round**. A new leader knows from the log that the site
restarted, but not what it holds, so it must wait for the site or the deadline. A site with an empty disk still ends the
round at once. `test_restarted_sites_finish_the_round` restarts three of exactly four holders for 0.1 or 20 s, with no failover, a
simultaneous one, and one just after their return.

## Stale rounds starved the plans

Seeds 517 and 2277 of the deterministic simulation abandoned evaluations that K fast sites had trained. A few sites had
delayed links but kept sending, so they counted as responding. The pool aborted every prepared round that lacked them, each
replacement waited 6 s for them, and was then stale again. No round could be planned for 14 s. The rule came from `cf0e848`.

A stale round is now replaced but kept. Once plans have waited two round trips and a second for a better one, they get
the stale round with the most sites, and one preparation stops waiting for slow sites. Offering stale
rounds at once would be simpler, but after a mass reconnection it would split groups that are whole a second later.

The first version expedited a preparation only when no round at all was prepared. In seed 18991 the prepared ones were useless:
their only participants were one healthy and one delayed site. Seed 18781 showed that the submission phase awaited restarted
sites until its hard timeout, although a new session cannot submit.

Expediting one round was still too little. In seed 41819 that round had opened before two sites rejoined, so it was stale at once, and
it kept all others waiting. Expediting a round that opened after the last join cut 5 abandonments to 1. Deleting the choice cut them
to 0: while plans are overdue, no preparation waits for slow sites.

## Preparing rounds under a new leader

A new leader opened its first rounds after `Sync`, so the first plan needed three round trips: the handshake, the escrow and the
acknowledgement. But the log has the session table, and neither an escrow nor shares depend on a site's ledger. `Open` now follows
`Lead` by 0.1 s, and the two steps travel with `Hello` and with the repeated reports. A site whose process has restarted ignores
a table without its session. The 0.1 s keep the escrows behind the confirmations of committed rounds.

Seconds from the kill until the median site received each message, with 240 sites on three 8-core VMs, 600 ms, 2 Mbit/s and
about 11,000 evaluations open. These are the second of three kills, in one run each.

| | `Lead` | `Open` | `Sync` | `Shares` | First plan | First decision, all three kills |
|---|---|---|---|---|---|---|
| Before | 1.2 | 2.7 | 2.4 | 3.9 | 5.0 | 2.40, 2.49, 2.51 |
| After | 1.2 | 1.3 | 2.5 | 2.7 | 3.9 | 2.39, 2.54, 2.44 |

By itself this did not raise the releases in the 10 s after a kill (586, 668 and 362 a second before; 515, 475 and 499 after). The first plans held under
20 evaluations, because the closing rule took the repeated reports for slow trainings and waited another 3 s.

With that rule fixed too, they were 1,166, 1,030 and 965 a second, and the 3,000th release came after 6.3 to 7.1 s instead of 9.2 to 9.8 s.

Taking over the predecessor's prepared rounds would gain nothing more: the plan also needs the reports, which follow `Sync`.
