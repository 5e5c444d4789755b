# Sites took their own copies for congestion

**Found** by a model, as a regression: with 2% packet loss, 240 real sites released 1,242 to 1,298 evaluations a second in four runs, against 1,373 to 1,541 with 0.5.0.

**How it showed.** The sites that had a `Plan` over 0.45 s after the median site grew from 4 to about 45 per round within 30 s, and the rate fell with them. About 90% of the sites were late in some round, against a third to two thirds with 0.5.0.

**Cause.** A site pauses its [redundant connections](../../decisions/redundant-connections.md) for 60 s if its mean queueing delay exceeds 0.15 round trips. That limit came from runs of 24 sites.
With 240 sites and the pause removed, the delay on a link of 2 Mbit/s is 0.12 at the median, and a site's maximum is 0.13 to 0.22. So 0.5.0 had the bug too, and the larger escrows of the mask layers made it the usual case.

**Fix.** The limit is 0.25.

| One machine, seed 7202, one run each | Releases a second from 20 s | Latency: p50, p99 | Late sites per plan |
|---|---|---|---|
| 0.5.0 | 1,541 | 4.6, 9.2 s | About 20 |
| Before | 1,298 | 5.7, 10.8 s | About 30 |
| Without any pause | 1,563 | 4.4, 8.0 s | 2 |
| Before, with the smaller escrows of a [threshold per round](../../decisions/share-threshold.md) | 1,526 | 5.1, 14.3 s, from a slow start that was then fixed | About 19 |
| Those escrows, and the limit of 0.25 | 1,507 | 4.4, 8.1 s | |

**Cost.** Slower links pause later. One pair each with a limit of 0.3, on a machine whose host took 2 to 7%:

| Link | Releases a second: before, after | p99 | Studies or kinds with a stall |
|---|---|---|---|
| 2 Mbit/s | 1,310, 1,285 | 12.7, 10.2 s | 0, 0 |
| 1.2 Mbit/s | 1,138, 1,158 | 14.2, 12.2 s | 1, 1 |
| 0.7 Mbit/s | 479, 542 | 15.1, 14.7 s | 3, **35**, in the first 20 s |

The last row is why the limit is 0.25, just above the measured maximum. It was not repeated with that value.

**Wrong guesses.** The tripled spare rounds cost nothing in the steady state, since plans set the rate of preparations. The window's bug was not the cause either: the regression outlasted its fix.

**Test.** `test_the_bursts_of_the_copies_do_not_pause_them` replays one site's measured delays.
