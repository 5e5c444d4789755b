# What the fixes of 0.4.0 cost

Several fixes add work to the path of a release: the gateway meters every byte, sites keep an account per study, a prune waits for the
sites' leases, and an election takes one more round trip. The question was what they cost together.

The [reference campaign](campaign-benchmarks.md#the-reference-campaign) ran with `blindtune simulate` on 0.3.0 (4f25493) and on a2d438f
alternately, with the seeds 9701, 9702 and 9703. The machine had 32 virtual AMD EPYC cores and ran nothing else, but its host had other
tenants. Fixes after a2d438f are not in these runs.

| Measure, per seed | 0.3.0 | a2d438f |
|---|---|---|
| Violations, abandoned evaluations, stalls, process failures and alarms | 0 | 0 |
| Intervals that cover, of 40 | 35, 36, 39 | 37, 39, 39 |
| Median width of an interval | 0.0045, 0.0044, 0.0046 | 0.0046, 0.0044, 0.0043 |
| Studies that stay within the target | 40, 34, 40 | 40, 34, 39 |
| Median seconds to the target | 30.0, 34.7, 27.1 | 30.8, 44.3, 31.5 |
| Median seconds to a study's end | 177, 180, 195 | 175, 190, 186 |
| Releases per second before the faults | 2,361, 2,220, 2,191 | 2,213, 2,000, 2,329 |
| Releases per second in the 20 s after the first fault | 1,920, 1,495, 1,764 | 1,869, 1,193, 1,762 |
| Release latency at p99 before the faults, in seconds | 5.8, 4.6, 5.3 | 4.6, 5.3, 4.5 |
| The same overall | 7.3, 7.5, 8.2 | 7.8, 8.8, 7.7 |
| Seconds from a leader fault to a release | 3.2, 3.2, 3.7 | 3.7, 3.6, 3.5 |
| CPU seconds | 3,785, 3,840, 3,895 | 3,831, 4,084, 3,802 |
| Seconds that the cores waited for the host | 263, 127, 615 | 78, 414, 107 |

The time to the target was longer with every seed, by 3 to 28%. Every other timing was worse with some seeds and better or level with
others, and three pairs do not separate a cost of a few percent from the host's contention. 0.3.0 itself was slower here than on idle
cores, where it released 2,600 to 2,670 a second. No fix was measured by itself, and nothing was done to win the time back.
