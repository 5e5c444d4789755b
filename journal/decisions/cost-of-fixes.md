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

## With the later fixes

The same comparison ran on ed990a7, with the seeds 9801, 9802 and 9803.

| Measure, per seed | 0.3.0 | ed990a7 |
|---|---|---|
| Violations, abandoned evaluations, stalls and process failures | 0 | 0 |
| Intervals that cover, of 40 | 40, 37, 36 | 35, 38, 38 |
| Median width of an interval | 0.0043, 0.0044, 0.0042 | 0.0044, 0.0044, 0.0044 |
| Studies that stay within the target | 38, 37, 40 | 40, 39, 39 |
| Median seconds to the target | 34.1, 27.9, 21.6 | 32.4, 31.9, 33.8 |
| Median seconds to a study's end | 181, 161, 169 | 179, 170, 210 |
| Releases per second before the faults | 2,272, 2,581, 2,481 | 2,388, 2,295, 1,570 |
| Releases per second in the 20 s after the first fault | 1,686, 1,937, 2,087 | 1,954, 1,694, 1,481 |
| Release latency at p99 before the faults, in seconds | 5.5, 4.2, 4.3 | 4.4, 5.0, 5.7 |
| The same overall | 8.0, 7.5, 6.6 | 7.5, 7.7, 8.5 |
| Seconds from a leader fault to a release | 3.3, 3.0, 3.4 | 3.5, 3.2, 4.0 |
| CPU seconds | 3,767, 3,355, 3,512 | 3,734, 3,772, 3,900 |
| Seconds that the cores waited for the host | 253, 4, 78 | 21, 68, 969 |

By the medians, the fixes cost 7% more CPU time, 7% of the releases per second and 16% more time to the target. A failover took 0.2 to 0.6 s longer.
In each pair, the run that waited longer for the host had the lower rate. The least contended runs of the two versions also differ by 7%.

On af509d3, with the same seeds, the median rate was again 7% lower (2,164 against 2,316), and the CPU time 7% higher. One failover took 7.7 s.

## With the last fixes

The comparison ran once more on 70c62c2, with the same seeds. It lacks only 51be253, which counts cancelled trials towards `max_epochs`. Every run exited with 0.

| Measure, per seed | 0.3.0 | 70c62c2 |
|---|---|---|
| Violations and abandoned evaluations | 0 | 0 |
| Intervals that cover, of 40 | 36, 39, 37 | 40, 37, 36 |
| Studies that stay within the target | 39, 37, 39 | 38, 36, 39 |
| Median seconds to the target | 37.2, 32.9, 28.0 | 30.9, 30.1, 29.8 |
| Median seconds to a study's end | 187, 173, 189 | 199, 165, 192 |
| Releases per second before the faults | 2,006, 2,405, 2,010 | 2,357, 2,417, 2,006 |
| Releases per second in the 20 s after the first fault | 1,740, 1,965, 1,613 | 1,596, 2,011, 1,696 |
| Release latency at p99 before the faults, in seconds | 6.2, 5.3, 5.1 | 5.0, 4.5, 5.1 |
| The same overall | 7.9, 7.6, 8.1 | 7.9, 7.0, 8.4 |
| Seconds from a leader fault to a release | 3.3, 3.6, 3.4 | 3.7, 3.4, 3.8 |
| CPU seconds | 3,763, 3,511, 3,671 | 4,107, 3,702, 3,997 |
| Seconds that the cores waited for the host | 811, 390, 491 | 314, 235, 463 |

The fixes cost 5 to 9% more CPU time, and 0.3 s of the median failover. 0.3.0 waited longer for the host in every pair, so these rates do not show that the 7% are gone.
The campaign's trainers are synthetic, so it omits the hashing of checkpoints, which takes about 0.3 s per rung at 200 MB.
