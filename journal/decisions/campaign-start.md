# A campaign's first ten seconds

## Problem

The reference campaign's p99 before the faults varied from 4.3 to 6.3 s. In a run with 6.3 s, one round at 8.5 s had 2,485 of the slowest 2,490 releases, and they had waited 4.1 s for their plan.
By then a site had reported 11,000 evaluations, and 3,000 had been planned. Its trace showed two causes.

1. **The pool was empty for 2.4 s.** Four spare rounds had opened before the last sites joined. The first plan took the fifth, and aborted the four. That also happens when a site restarts shortly after the rounds opened.
2. **Only 3,000 deadlines start** before a large round has shown the capacity, and an evaluation without a deadline is not planned.

## Options

The campaign's first 35 s on 32 idle AMD EPYC cores, alternately, on fdedbb8e:

| | Seeds | Releases by 8 s | By 20 s | Slower than 4.5 s | p99, s |
|---|---|---|---|---|---|
| As it was | 4951, 4952 | 3,183, 3,233 | 37,261, 34,779 | 763, 157 | 4.46, 4.08 |
| **Rounds without the newest sessions are no spares** | 4950, 4951 | 3,343, 3,181 | 32,818, 33,414 | 227, 528 | 4.15, 4.35 |
| Also a deadline for each early offer (`experiments/early_deadlines.patch`) | 4951, 4952 | 7,715, 5,906 | 38,688, 34,969 | 67, 92 | 3.93, 4.16 |

Neither run of the first row met the empty pool, so **the table shows no gain of the second row**, and its releases by 20 s were lower. A test in virtual time has four usable spares instead of one.
It costs preparations: on one core, `overload.toml` wasted 8 to 15 at its start instead of 4 to 6.

Four more pairs of 23 s, with the seeds 4971 to 4974, met a busy host:

| | Cores that the host took | Releases by 20 s | p99, s |
|---|---|---|---|
| As it was | 0.6, 0.6, 4.0, 1.5 | 33,415, 33,288, 21,680, 28,852 | 4.5, 4.4, 6.8, 6.4 |
| The second row | 3.3, 2.5, 4.0, 2.5 | 28,107, 30,608, 25,141, 30,820 | 5.9, 5.6, 5.2, 5.0 |

Only the third pair had equal hosts, and favors the change. So its gain on real processes is still not established.

The third row gains about 1 s at the start in virtual time, and nothing by 20 s on real processes. With 2% loss, one run had a p99 of 6.9 s instead of 11.9 s.
**It was not taken.** It starts 8,000 deadlines that no round has shown to be feasible, which `test_few_deadlines_start_before_the_sites_have_shown_how_many_they_can_release` forbids for P4's sake.
The first 70 s of `overload.toml` did not separate the two: 0, 0, 0 and 35 evaluations were abandoned against P4 with it, and 0, 0, 699 and 834 without.

Runs with the sites on three older machines were too noisy to use: one version released 3,000 and 10,345 evaluations by 12 s.
