# What the fixes of 0.4.0 and 0.5.0 cost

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

## 0.5.0: old disks, checked totals, trainer versions, stored models and log time

These five changes ran together (c8882c10) against 0.4.0 (24c7cdb), alternately on 32 cores, with the seeds 700, 701 and 702. The scenario was the reference
campaign's first 55 s without its faults, and releases were counted from 15 to 55 s. c8882c10 has neither the new result rule nor the share threshold.

| Measure, per seed | 0.4.0 | c8882c10 |
|---|---|---|
| Violations and abandoned evaluations | 0 | 0 |
| Releases per second, with all replicas | 2,446, 2,458, 2,376 | 2,336, 2,375, 2,373 |
| Release latency at p99, in seconds | 4.33, 4.46, 4.77 | 4.32, 5.33, 4.76 |
| Releases per second, with one replica killed at 2 s | 2,241, 2,195, 2,269 | 2,196, 2,159, 2,164 |
| Release latency at p99, in seconds | 4.78, 4.99, 5.09 | 4.50, 5.37, 5.16 |
| CPU seconds of both scenarios | 3,222, 3,159, 3,019 | 3,226, 3,146, 3,219 |

The rate was lower in all six pairs, by 0.1 to 4.6%, and by 3% in the medians. Seed 701 had a latency 8 to 20% higher, and seed 702 took 7% more CPU time. No other pair was more than 2% worse in either.
These runs do not separate the five changes.

### Each of the five by itself

Runs of one version differ by 5 to 15%, so copies without a fix could not show a cost of 1%. `experiments/fix_costs/` instead times the functions that each fix added, in every process of a real run.
The runs are the reference campaign's first 56 s on d9386c1e, with the seeds 4921 to 4923, and with the sites on three other machines of 8 AMD EPYC cores. Their hosts took up to 14%. For *one down*, the leader is killed at 2 s.

| Share of the role's CPU time, range of three runs | Sites, all replicas | Sites, one down | Replicas, all | Replicas, one down | Bytes | On a release's path |
|---|---|---|---|---|---|---|
| Old disks | None | None | 0.06 to 0.07% | 0.06 to 0.07% | One flag in a replica's status | 0.06 to 0.12 ms per append. A new leader's check took under 0.4 ms |
| **Checked totals** | **1.7 to 1.8%** | **1.7%** | **1.0 to 1.1%** | **1.2 to 1.4%** | 1.9 kB per site and round, about 9% of the upload | 0.6 to 0.8 ms at a site and 7 to 10 ms at the leader, per round |
| Trainer digests | Not called | Not called | 0.01% | 0.01 to 0.02% | One digest per study and trainer | Nothing |
| Stored models | Not called | Not called | None | None | None | Nothing |
| Log time | 0.06 to 0.07% | 0.06% | 0.7% | 0.8% | 9 per barrier's answer and grant | 0.03 ms per step, and 0.003 ms per message, which includes the probe |
| Releases a second from 10 s, with all five | 2,415, 2,393, 2,061 | 2,445, 2,389, 2,273 | | | | |

Together they take about 1.8% of the sites' time, 2% of the replicas', and 0.01 s of a latency of 3.3 s. That is the size of the 3% above. No fix adds a round trip, with all replicas or with one down.
The bytes are counted from the messages' fields. The probes miss what a fix adds inside an older function, such as decoding the syndromes.

The campaign's trainers are synthetic, so it runs neither the digests' check nor the store of models. The same probes measured those in the screening tutorial, once:

| Wall time | 12 agents on two busy cores | One process of the tutorial that trains by itself |
|---|---|---|
| Hashing a trainer's code, at the start and after a change | 0.64 s | 0.19 s |
| Checking its files before and after a training | 4.4 and 8.3 ms | 1.0 and 1.2 ms |
| Storing a confirmed model, and one reconciliation | 45 and 12 ms | 10 and 5 ms |

Neither depends on the replicas. The models had a few kilobytes.

## 0.5.0: with the result rule and the share threshold

The whole reference campaign ran on 0.4.0 and on 78c4303e alternately, with the seeds 810, 811 and 812, on 32 cores that ran nothing else. 78c4303e is the
first commit with the new [result rule](result-rule.md). Its later corrections are not in these runs. Every run exited with 0.

| Measure, per seed | 0.4.0 | 78c4303e |
|---|---|---|
| Violations, abandoned evaluations, stalls, process failures and alarms | 0 | 0 |
| Confirmed results, of 40, by each version's own definition | 40, 40, 40 | 40, 40, 40 |
| Intervals that cover, of 40 | 37, 38, 39 | 40, 40, 40 |
| Median width of an interval | 0.0042, 0.0044, 0.0044 | 0.0057, 0.0054, 0.0053 |
| Median regret | 0.0019, 0.0017, 0.0015 | 0.0019, 0.0021, 0.0016 |
| Mean regret | 0.0054, 0.0030, 0.0035 | 0.0046, 0.0024, 0.0025 |
| Largest regret | 0.027, 0.036, 0.049 | 0.027, 0.008, 0.013 |
| Studies that stay within the target | 36, 39, 39 | 37, 40, 40 |
| Median seconds to the target | 38.5, 30.8, 27.1 | 31.1, 34.8, 27.7 |
| Median seconds to a study's end | 189, 170, 180 | 184, 197, 175 |
| Seconds to the campaign's end | 224, 210, 229 | 219, 254, 230 |
| Releases per second before the faults | 2,000, 2,429, 2,209 | 2,211, 2,000, 2,252 |
| Releases per second in the 20 s after the first fault | 1,521, 1,861, 1,778 | 1,372, 1,476, 1,999 |
| Release latency at p99 before the faults, in seconds | 6.1, 4.5, 4.8 | 4.6, 6.3, 4.5 |
| The same overall | 8.6, 7.3, 7.6 | 8.7, 8.0, 7.2 |
| Seconds from a leader fault to a release | 3.6, 3.7, 3.9 | 3.4, 3.6, 3.2 |
| CPU seconds | 4,035, 3,796, 3,930 | 4,054, 4,431, 3,919 |
| Seconds that the cores waited for the host | 371, 8, 32 | 230, 235, 24 |

All 120 intervals cover, but they are 20 to 36% wider, and so wider than a 90% interval must be on this campaign. The mean regret is lower with every seed, and the median is equal or higher.

By the medians, the time to the target is 1% longer, the time to a study's end 2% longer, and the CPU time 3% higher. In each pair, the run that waited longer for the host was the slower one
to a study's end. Only with seed 812 was the host quiet for both versions: the target came 2% later, and the median study ended 3% sooner. Three pairs do not resolve a difference of a few percent.

## 0.5.0: with packed shares and the hospital scheduler

The whole reference campaign ran on 0.4.0 and on the source of b14bab57 alternately, three times each, on 32 cores that ran nothing else. No run violated a promise. Only the ranges were kept.

| Measure | Goal | 0.4.0 | b14bab57 |
|---|---|---|---|
| Median seconds to the target | 20 | 28 to 35 | 28 to 33 |
| Median seconds to a study's end | 120 | 172 to 192 | 164 to 180 |
| Release latency at p99 before the faults, in seconds | 3.5 | 4.6 to 4.9 | 4.6 to 4.8 |
| The same overall | 5.5 | 7.5 to 8.2 | 6.3 to 6.6 |
| Seconds from the slower leader fault to a release | 3 | 3.1 to 6.8 | 3.8 to 4.1 |
| Intervals that cover, of 40 | 33 | 35 to 38 | 37 to 40 |

All five timing goals were missed. The intervals were 11 to 17% wider, and the second failover was slower with every seed.

## 0.5.0: with the seed per site, deadline ranks and the new step order

The whole reference campaign ran on 0.4.0 and on 0a769d5c alternately, with the seeds 970, 971 and 972, on 32 cores that ran nothing else. No run had a violation, an abandonment or a stall.
The last run of 0a769d5c waited 511 s for the host's CPUs, and the others 5 to 19 s.

| Measure, per seed | 0.4.0 | 0a769d5c |
|---|---|---|
| Median seconds to the target | 31.0, 36.7, 32.4 | 31.4, 41.3, 38.7 |
| Median seconds to a study's end | 177, 185, 210 | 183, 179, 215 |
| Seconds to the campaign's end | 232, 226, 247 | 236, 219, 356 |
| Release latency at p99 before the faults, in seconds | 4.3, 5.0, 4.7 | 4.5, 4.3, 5.2 |
| The same overall | 6.7, 7.3, 7.0 | 6.0, 5.9, 6.7 |
| Seconds from the leader's pause to a release | 2.8, 2.8, 2.9 | 2.9, 2.6, 3.6 |
| The same from its death | 3.4, 3.4, 3.4 | 3.0, 3.0, 2.9 |
| Intervals that cover, of 40 | 38, 39, 39 | 37, 38, 36 |
| Median width of an interval, x 1000 | 5.3, 4.8, 4.5 | 4.8, 4.4, 4.6 |
| Median regret, x 1000 | 2.0, 2.8, 1.5 | 2.4, 4.6, 2.1 |
| Releases per second before the faults | 2,364, 2,280, 2,053 | 2,273, 2,397, 1,906 |

**The time to the target and the regret are worse with every seed**, and the median CPU time is 9% higher. That was not traced. Candidates are the smaller share of slow sites in the first two
rungs, the cohorts that close without silent sites, and the deleted corrections of the result rule.

Two fault scenarios then ran once each on the same source, unchanged, with 240 real sites on 32 idle cores. Neither had a violation or a stall. `short_deadline_cuts.toml` abandoned 3,508
evaluations and `near_k_with_dropouts.toml` 53, all for too few sites. The first had a release 4.9 s after its leader fault.
