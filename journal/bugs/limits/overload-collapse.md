# Rounds' fixed costs take a saturated processor or link

**Open.** A model found it in the timelines of `overload.toml`, whose 60 sites and 3 replicas share two cores. The rate falls from 400 to 800 releases a second to about 50 within a minute, while the cores stay busy. 0.5.0 does the same.

## Cause

Two controllers read the same queueing delay. The window shrinks until the delay is 1 s, down to 64 evaluations. The interval of rounds only equals the delay. Where a round's fixed cost is about a second, the rounds alone sustain that delay,
so the window yields everything: one round a second, of 1 to 200 evaluations.

## Longer intervals, which lost

`overload.toml` for 150 s on real processes. A loss is an abandonment against P4.

| Interval of rounds | Runs | Releases, in thousands | Runs with losses | Most losses |
|---|---|---|---|---|
| The delay, as now | 6 | 25 to 51 | 0 | |
| Twice the delay | 14 | 13 to 159, median 68 | 2 | 137 |
| That, and it never yields to a deadline | 8 | 14 to 133, median 67 | 1 | 783 |
| Four times the delay beyond 0.4 s | 6 | 40 to 130 | 2 | 8,742 |
| That, and it never yields | 14 | 16 to 146, median 86 | 3 | 8,970 |
| One uncommitted round at a time | 6 | 50 to 74 | 2 | 13 |

Those ran on several machines. In 14 simultaneous pairs on one, of which the host took 12% in half, [twice the delay](../../../experiments/longer_congested_interval.patch) released 38,100 on average against 17,300, with 1,819 losses in 7 runs against 5,307 in 9.
Of 4,200 seeds, 24 failed against 23. **It still lost, on slow links.** In virtual time, with 24 sites whose links drop to 0.1 Mbit/s at 20 s, it abandoned 11 to 1,525 evaluations in four of four seeds, where the present interval abandons none.
A longer interval is longer for a last attempt too, and P4 outranks the rate. A fix has to tell a round's fixed cost from its evaluations' cost.

## It is worse than 0.5.0 from 28 to 63 sites

Those rosters escrow all 15 secrets of the [mask layers](../../decisions/partial-commits.md) unpacked, which is 7 kB each way per round at 48 sites. In virtual time, with 48 sites, 8,000 concurrent trials and deadlines of 12 s, for 90 s and four seeds:

| Links of 0.1 Mbit/s | From the start: releases | Abandoned | From 20 s: releases | Abandoned |
|---|---|---|---|---|
| 0.5.0 | 34,000 | 0 | 38,100 | 0 |
| Before the threshold per round | 13,900 | 561 to 599 | 26,700 | 1,583 to 4,300 |
| **With it, as now** | 18,600 | 0 to 6 | 31,000 | 59 to 1,926 |
| That, and layers are sent on use, as up to 27 sites | 25,300 | 0 | 40,800 | 1 to 1,238 |
| Packed shares from 28 sites, without that threshold | 48,600 | 0 | 54,500 | 0 |

At 0.15 Mbit/s, nothing is abandoned now. Sending layers on use makes the log of 48 real sites on usual links 5.7 times as large, 17 MB a minute instead of 3, and the log is permanent.
Packing lowers the colluders that can read a score by 7, which is nearly half at this size, and privacy outranks availability. So neither was taken.

At 24 sites and 0.07 Mbit/s from 20 s, 703 to 2,330 are abandoned, against at most one with 0.5.0. That was not traced. From the start, 0.5.0 once lost 2,292 there, and this version none.

**Tests.** `tests/scheduling/test_saturated_links.py` has an expected failure for the rate, and one for P4.
