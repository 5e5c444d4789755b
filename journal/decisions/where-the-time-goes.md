# Where the time goes

## The questions for borrowed machines

1. On 32 idle cores, where does the reference campaign's time go, and why is it later at the target than 0.4.0? The development machine's cores are shared, and 240 real sites need 22. One machine of 32 cores answers this.
2. Which files of `scenarios/faults/` break a promise with 240 real sites in real time? Each needs 32 cores for 3 to 10 minutes.
3. What sets the p99, the failover and the slowest tenth's share at 1,000 real sites? That needs about 100 cores.
4. What breaks first when the reference campaign gets twice the sites or four times the concurrent trials, and is the capacity still 5,000 releases a second? Each needs 40 to 64 cores.
5. Do all fault scenarios, 1,000 sites, the capacity and the twin pass on one commit, and which of 50,000 seeds fail? In sequence, that takes 32 cores for three hours.
6. What does each fix of the log, the totals and the trainers cost in the reference campaign, with all replicas and with one down? That needs 32 idle cores per run.
7. Which changes shorten the rounds and the failover at 1,000 sites, and raise the rate with 2% loss? Each comparison needs the machines of question 3, or 32 idle cores.
8. After the fixes of 0.6.0's results, quotas and trainers, where does the time go, which fault files fail, and which limit binds the offers? Then, do the changes to rounds and admission repair them on the same machines? The machines are those of questions 1 to 3.
9. Which disk and link does a replica need for the reference load, and does the leader keep its term at 10 Mbit/s? That needs one machine per replica, and 32 cores for the sites.
10. Do the last changes to admission, ranks and the log's clock hold at full size, what causes each remaining stall, and why is 0.6.0 slower than 0.5.0 with 2% loss and at 1,000 sites? Afterwards, question 5 again. The machines are those of questions 1 to 3.
11. Did the fixes after 019a778e break a seed, a fault file or the campaign, and does a tester's record of 240 real sites keep the promises? What are the manual's figures for the released source? Afterwards, question 5 on that source. The sweeps need 50 core-hours, and each run of 240 sites 32 cores.

## How the figures are counted

    python -m benchmarks.process_samples SAMPLES.csv -- blindtune simulate SCENARIO.toml --output-directory DIR
    python -m benchmarks.time_table SCENARIO.toml DIR --samples-path SAMPLES.csv
    python -m benchmarks.release_path DIR

For virtual time, give `time_table` the output of `blindtune simulation model`. Three figures in a cell are p50, p90 and the last.

- **The limit of a search.** A study keeps `concurrent_trials` evaluations open. None can end before the K-th fastest site has trained it and three round trips have passed. The limit is the sum of those times over that count, for the evaluations that the run released. It leaves the slow sites out, which the product must not do, so it is a lower bound.
- **The limit of a confirmation** is the slowest site's training of the confirmed settings. It can overlap the search only if the winner is known early.
- **The limit of the hardware** is all processes' CPU time over 32 cores. That of a link is the busiest site's bytes over its rate.
- **Computing and the queue for a core** come from the kernel's scheduler statistics of each main thread. **Disk** is the share of random samples in which any thread was in an uninterruptible wait. **Sending** is a site's bytes over its link's rate, and overlaps the rest. Synthetic trainings take no CPU time, and count as waiting.

## The reference campaign on 0fd4a7f7

240 real sites on 32 idle cores, 0fd4a7f7, seed 4901, one run.

| Measure | Value |
|---|---|
| **Duration; studies ended** | **217 s**; 165, 206, 217 s |
| **Limit of the searches** | **54, 62, 72 s** |
| Limit of one confirmation | 36, 70, 72 s |
| Limit of the cores, and of a link | 104 s (3,340 CPU seconds, 71% of them the 240 sites'); 33 s |
| Studies: at the target | 22, 31, 41 s |
| Studies: last trial started | 130, 138, 143 s |
| Studies: search ended | 143, 156, 173 s |
| Sites: last training due | 146, 153, 215 s |
| Sites in the median round, after its first `Plan`: `Submit`; `SealedShares` | 0.07, 0.11, 0.14 s; 1.00, 1.03, 1.07 s |
| One release, from its cohort's last training: p50, p99 | 2.85, 6.18 s; the limit is 1.8 s from the offer |
| Offer to release: p50, p99 | First rung 4.6, 9.3 s; confirmations 37, 87 s |
| A site, up to the 90% | Computing 4%, awaiting a core 22%, on disk 1%, awaiting messages and trainings 72%. Its link sends 15% and receives 16% |
| The replicas' main threads together | Computing 56%, awaiting a core 8%, on disk 2%, awaiting messages 35% |
| What a concurrent trial awaits | Training at 90% of the sites 33%, more sites 10%, **the release path 46%**, its next offer 10% |
| The release path, p50 | Report 0.16 s, until the plan 1.08 s, plan and submission 0.16 s, until the commit 0.89 s, shares and release 0.47 s |
| Why the last were last | **Waiting for the slowest site.** The last five studies' searches ended at 143 to 162 s. Their confirmations were offered at 123 to 130 s, 90% of the sites had trained them 15 s later, and the last site after 78 to 93 s |

The machines mostly wait, so the gains are in coordination: the release path, and when confirmations start. 0.4.0 on the same machine and seed was at the target after 26.5 s against 22.6 s, ended its median study after 171 s, and had a p99 of 4.7 and 6.7 s against 4.4 and 6.2 s. So this pair does not repeat the [earlier regression](cost-of-fixes.md).

## The hospitals' week on 0fd4a7f7

`hospital_week.toml`: 240 modelled sites in virtual time, 0fd4a7f7, seed 4901, one run. The machines here are the sites' training slots.

| Measure | Value |
|---|---|
| **Duration; studies ended** | **66.3 h**; 33, 60, 66 h. The last study arrives at 48 h |
| **Limit** | **42.9 h**: the released evaluations at K distinct sites in whole groups, with dropouts. 30.2 h without groups and dropouts, and 16.2 h if the slots were one pool. One confirmation per study takes the slowest site 80 h, so not all can have it |
| Studies: search ended | 20, 46, 53 h |
| One release, from its cohort's last training: p50, p99 | 41 s, 22 min |
| Offer to release: p50, p99 | First rung 1.4, 3.3 h; confirmations 13.6, 17.4 h |
| Slots, up to the 90% | Computing 43% (needed 35%, beyond K 4%, unused 4%, repeated 1%), offline 1%, **idle during the searches 41%, idle after them 14%**. Sending takes 50 s a site; the model has no disk |
| Why the last was last | **A late arrival, and slow sites.** The last two studies' confirmations take 16 and 15 h until the last training, and no time after it |

## The fault scenarios in real time

`benchmarks/remote_sites.py` runs a scenario with its faults, with all replicas on one machine and the sites on others. With four machines of 8 cores for each, the twelve files of 240 sites run at once, in nine minutes instead of an hour.
The replicas have 8 cores and a tunnel for a network, so latencies are higher than on 32 cores. One run of each, unchanged, on the source of 0fd4a7f7:

| File | Violations | Abandoned for too few sites | Release latency: p50, p99 | Leader faults to a release |
|---|---|---|---|---|
| `below_k160` | **8 evaluations, P4** | 12,350 | 2.6, 5.6 s | |
| `near_k_with_dropouts` | **3 evaluations, P4** | 71 | 3.9, 10.9 s | |
| `below_k60` | 0 | 12,720 | 2.4, 4.7 s | |
| `exactly_k160` | 0 | 11,072 | 2.7, 16.5 s | 2.6, 2.3 s |
| `exactly_k60` | 0 | 11,025 | 2.8, 18.3 s | 3.1, 2.8 s |
| `budget_exhaustion` | 0 | 339 | 3.8, 15.6 s | 6.6, 3.4, 3.0 s |
| `cuts_at_peak` | 0 | 0 | 3.0, 10.6 s | 4.9 s |
| `short_deadline_cuts` | 0 | 4,292 | 3.0, 11.0 s | 5.8 s |
| `short_deadline_failover` | 0 | 0 | 3.4, 7.6 s | 4.2, 2.8 s |
| `degraded_links` | 0 | 0 | 2.9, 13.5 s | |
| `leader_faults` | 0 | 0 | 3.3, 6.1 s | 3.3, 2.7, 2.6 s |
| `replica_loss` | 0 | 0 | 4.2, 13.8 s | 10.5, 11.4, 3.3 s |

None had a stall. The four files of 12 sites had no violation either. `mixed_epochs` takes 11 minutes, and `rolling_restart` waits until its limit, as it says.

**Both violations follow the return of cut sites.**

- `below_k160`: the 160th report came 4.5 s before the deadline. Five plans had just used up the prepared rounds, so the plan waited 1.5 s. It reached the returning sites up to 1 s late, and the round awaited them until no time was left for a commit.
- `near_k_with_dropouts`: a round of three evaluations with three deadlines had 180 of 182 submissions, was aborted, and got no retry.

In `budget_exhaustion`, the last 50 of 190 s pass while 116 evaluations that lack K sites await their deadline.

## 1,000 sites for longer than before

Earlier runs of `thousand_sites.toml` ended after 185 s, before most evaluations that await every group. This one ran for all 340 s, with the sites on nine machines and the leader killed at 160 s. It had no violation. **Its p99 was 49 s, not 12.** The slow releases were complete evaluations, of two kinds:

1. **The slowest group was awaited, and then had a dropout.** The latency counts from the cohort's last training, which is then the second slowest group's. With epochs of 60 s they are 30 to 45 s apart. A site learns of its own dropout only at the end, so this wait cannot be avoided, short of leaving that group out.
2. **A dropout stayed hidden.** A barrier asks about at most 4,000 evaluations at this size, and chose those with the most ended sites. Evaluations that awaited only the slowest group filled the list. One with many dropouts has fewer ended sites, was never asked about, and waited for up to 195 s after its last training. Those 1,553 had cohorts of 829 instead of 864, and closed together once the list emptied.

A barrier now chooses by the barriers since an evaluation's last query, times a power of its ended fraction. In virtual time, with 120 sites and 2,000 open evaluations, one seed:

| Queries | Latency with 100 a barrier: mean, p99 | With 25 |
|---|---|---|
| By the fraction | 9.0, 46 s | 12.9, 131 s |
| By the age and its 4th power | | 7.9, 40 s |
| **By the age and its 8th power** | 8.3, 39 s | 7.5, 31 s |
| No limit | 8.7, 43 s | |

The runs with 25 are shorter, so compare within a column. The p99 that remains is of the first kind.

**The slowest tenth's share is no regression.** It is 10 to 20% in the first 180 s and about 50% in the next 100 s, as the complete evaluations end: 25% in all. In virtual time with 12 studies, 0.4.0 and this source both give 14% over 185 s. At full load 0.4.0's leader plans late, so slow sites enter its partial evaluations.

**The stalls are admission's slow start.** Before any round, the window assumes 1,500 releases per closing window. So it stopped at 56,000 of 80,000 open evaluations from 55 to 120 s, and the checker reported 197 studies. That assumption protects the deadlines of an overloaded consortium, and was left.

## Beyond the reference load

3963da05, seed 4903, one run each, with all replicas on one machine of 8 cores. None had a violation, a stall or an abandoned evaluation.

| Campaign | Releases a second before the faults | Release latency: p50, p99 | Leader faults to a release |
|---|---|---|---|
| The reference campaign's first 130 s with 480 sites | 1,800 to 2,500 | 4.2, 8.5 s | 4.4, 3.0 s |
| The same with 240 sites and four times the concurrent trials | Up to 5,000 | 4.2, 9.8 s | 2.7, 4.3 s |
| `capacity.toml` with 800 open trials per study | 4,400 to 4,900 | 3.6, 4.8 s | |

Admission held the second at about 32,000 of 64,000 open evaluations, so overload costs latency and no promise. In the third, the replicas' machine was 90% busy, 5 of its cores with the search, so it does not measure the capacity.

## Further runs of the hard cases, while the fixes were made

| File | Source | Machines | Evaluations abandoned against P4 |
|---|---|---|---|
| `short_deadline_failover` | 0141f7f5 | 4 x 8 cores | **783.** The retry of a round that a cut had aborted still had the cut sites. Fixed by ac8c0ce4 |
| | With that fix, twice | The same; their hosts took up to 11% | 0, and **1,284**: 7,275 evaluations of the cut's backlog were planned at once, and the leader died before their commit |
| `near_k_with_dropouts` | 0141f7f5; with 85d0ff0f | The same; 29% in the second | **5; 1.** The K-th report came from a returning site, 3 to 4 s before the deadline |
| `below_k160`, `cuts_at_peak`, `short_deadline_cuts`, `replica_loss` | 0141f7f5 | The same | 0 |
| `budget_exhaustion` | 0141f7f5 | The same | Not checked: see below |
| | 05022505 | 32 cores | 0 |
| `overload` | 06cab41d | 2 cores that other work shared | **439** |

**One run of `budget_exhaustion` did not end within its 400 s.** From 215 s on, 35 studies each had one evaluation open, which was abandoned at its deadline and replaced. The machines were returned before its log was saved, and two more runs did not repeat it. The guess is that just over K sites had budget left, so that dropouts prevented every release and no rule ended the studies.

**Three runs were lost to their hosts or to me.** A host took 47% of a sites' machine in a run of `budget_exhaustion`, and over 50% of one of the two remaining replicas at 1,000 sites, where API calls then timed out. A first run of `overload` shared its two cores with my analysis, which the sites' low priority let starve them. One 32-core machine had older processors: the reference campaign took 32% more CPU time there, and 35 s to the target. So compare only runs on one processor type, and record what the host took.

## All runs on one commit: d9386c1e

The files of `scenarios/faults/` ran unchanged, once each, on 8-core AMD EPYC machines with AVX-512, whose hosts took 0 to 25%.

| File | Evaluations abandoned against P4 | Other findings |
|---|---|---|
| `near_k_with_dropouts` | **2**, and **1** in a second run | |
| `overload`, on 2 cores | **48**. On older processors: **0, 1, 7, 405** | On 1 core, 3,707 and 6,899 in 400 s |
| `exactly_k160` | 0 | **It did not end within its 500 s.** A noisy release had set the level of a collapse, which 49fc187a fixed |
| `short_deadline_failover`, twice, and the other nine files of 240 sites | 0 | Stalls in the first and in `degraded_links` |
| `disconnected_leader`, `rolling_restart` | 0 | |

`mixed_epochs` was stopped after 740 s, and the result of `rolling_restart_whole_groups` was not kept. Of 19,600 seeds from 920000000, 60 failed.

**The processor decides some of these.** On machines without AVX-512, the seeds took 60% longer. There, commits between this one and the final one abandoned 77 and 50 evaluations in `below_k160`,
186 and 308 in `short_deadline_cuts`, 136 in `exactly_k160`, and 0 to 8 in eight runs of `near_k_with_dropouts`. No commit ran these files on both kinds of machine.

## The final source: 02f3774d

Unless stated otherwise, the machines had 8 AMD EPYC cores of model 17. Their hosts took 5% at the median, and up to 31%.

### The fault scenarios

All 17 files ran unchanged, with their own seed. **The goal of no violation is missed in two.** No other promise than P4 was violated, and no process failed.

| File | Abandoned against P4 | For too few sites | Stalls | Release latency: p50, p99 | Leader faults to a release |
|---|---|---|---|---|---|
| `near_k_with_dropouts`, twice | **6; 1** | 132; 69 | 0 | 4.0, 17.0; 4.3, 11.7 s | |
| `below_k160` | **1** | 11,590 | 0 | 3.1, 13.5 s | |
| `below_k60` | 0 | 12,646 | 2 | 3.5, 12.5 s | |
| `exactly_k160`; its host took 19% | 0 | 11,926 | 39 | 3.7, 15.7 s | 3.7, 3.1 s |
| `exactly_k60` | 0 | 11,973 | 2 | 4.1, 20.9 s | 2.8, 3.4 s |
| `budget_exhaustion`; 29% | 0 | 708 | 0 | 4.7, 12.8 s | 5.5, 9.7, 4.8 s |
| `cuts_at_peak` | 0 | 0 | 0 | 3.2, 11.6 s | 4.9 s |
| `short_deadline_cuts` | 0 | 2,802 | 0 | 3.2, 11.0 s | 6.8 s |
| `short_deadline_failover`, twice | 0 | 0 | 0 | 3.1, 8.7; 3.4, 10.4 s | 4.2, 2.5; 5.2, 2.5 s |
| `degraded_links` | 0 | 0 | 0 | 3.1, 10.3 s | |
| `leader_faults` | 0 | 0 | 0 | 3.9, 8.1 s | 3.7, 3.0, 3.4 s |
| `replica_loss` | 0 | 0 | 0 | 3.7, 13.6 s | 9.7, 6.5, 2.6 s |
| `overload` on 2 cores, three times | 0 | 0 | 21 each | 3.6 to 4.8, 6.7 to 8.4 s | |
| `disconnected_leader` | 0 | 0 | 0 | 1.9, 4.9 s | 4.3 s |
| `mixed_epochs`, `rolling_restart_whole_groups` | 0 | 0 | 0 | 1.7, 3.4; 1.8, 9.3 s | |
| `rolling_restart` | 0 | 0 | 0 | It waits until its limit, as it says | |

These runs do not show that the other files always pass. Within the last 30 minutes of commits before this one, `below_k160` abandoned 246 and `exactly_k160` 20 on the older processors, `overload` 21, and `short_deadline_failover` 1.
**The p99 of `below_k160` and `below_k60` rose** from under 5 s on d9386c1e, and three files of 240 sites have stalls that they did not have there. The processors differ, and the cause was not traced.

Of 50,000 new seeds from 930000000, **139 failed**. The goal is 10, and 0.4.0 had 213.

### 1,000 sites

`thousand_sites.toml`, with one machine per replica, 16 for the sites, and the leader killed at 160 s. No run violated a promise or abandoned an evaluation.

| Source, seed, length | Before the kill: p50, p99 | p99 overall | Kill to a release | Stalls | Slowest tenth |
|---|---|---|---|---|---|
| d9386c1e, 4911, 340 s, on 9 faster machines for the sites | 6.8, 10.9 s | 22.6 s | 10.1 s | 102 | 26% |
| 02b479b4 with [both changes of the start](campaign-start.md), 4913, 185 s | 5.0, 8.8 s | 12.1 s | 6.5 s | 0 | 23% |
| **Final**, 4961, 340 s; the replicas' hosts took 7 to 18% | 5.9, 9.9 s | **31.6 s** | **10.7 s** | 4 | 28% |
| **Final**, 4962, 185 s | 5.4, 9.2 s | **15.3 s** | **9.3 s** | 0 | 21% |

**Both goals of 6 s are missed.** The first row had fewer machines, so the table does not show how much the [shorter steps](leader-steps-at-1000-sites.md) gain. The long final run had 104,000 releases against that row's 134,000, which was not traced.
In the short one, a poll of the status and the 200 studies timed out after 5 s under the new leader.

### Capacity

`capacity.toml` with 800 open trials and 10,000 trials per study, for 61 s, with one machine per replica. Releases a second from 20 s:

| Machines for the sites | Seeds | d9386c1e | Final |
|---|---|---|---|
| 7, all of model 2; both versions on the same machines | 4981 to 4983 | 5,237, 5,745, 5,483 | **5,458, 5,326, 4,915** |
| 5, all of model 17 | 4961 to 4963 | | **4,380, 4,277, 4,446** |

The goal of 5,000 is met in two of the three runs on the faster machines, and in none on the slower ones. The final source is lower in two of three pairs, by 7 and 10%.

### The twin of the hospitals' week

| Seed | Real processes on 8 cores | Its model |
|---|---|---|
| 4964 | 280 s | 275 s |
| 4965 | 314 s | **442 s** |
| 4966 | **351 s** | 337 s |

Two of three meet 330 s, and two of three are within 15% of their model. A real run and its model search differently. No run had a violation or a stall.

### The hospitals' week

`hospital_week.toml` in virtual time, seed 4961, one run.

| Measure | Value |
|---|---|
| **Duration; studies ended** | **65.9 h**; 37, 63, 66 h |
| **Limit** | **44.6 h** in whole groups with dropouts; 31.9 h without both, and 17.2 h in one pool. One confirmation per study takes the slowest site 72 h |
| Studies: search ended | 20, 50, 53 h |
| One release, from its cohort's last training: p50, p99 | 42 s, 5.6 min |
| Offer to release: p50, p99 | First rung 1.4, 3.7 h; confirmations 12.0, 23.7 h |
| Slots, up to the 90% | Computing 44% (needed 35%, beyond K 4%, unused 4%, repeated 1%), offline 1%, **idle during the searches 40%, idle after them 15%** |
| Why the last was last | **A late arrival, and slow sites.** It arrives at 48 h, searches for 5 h, and awaits one confirmation for 13 h |

That is 1.5 times the limit, as in the first table. The [hospitals' limits](hospital-limits.md) have more seeds.

### The reference campaign

240 real sites on 32 cores of model 17, seed 4991, one run. **Up to the 90%, the host took 2.4 cores, and a site's replay cost 42 to 44 us per release here against 26 on the development machine.** So this table does not compare with the first.

| Measure | Value |
|---|---|
| **Duration; studies ended** | **279 s**; 192, 249, 279 s |
| **Limit of the searches** | **52, 62, 72 s** |
| Limit of one confirmation | 28, 64, 68 s |
| Limit of the cores, and of a link | 148 s (4,749 CPU seconds, 67% of them the sites'); 34 s |
| Studies: at the target | 31, 70, 229 s |
| Studies: last trial started | 174, 189, 191 s |
| Studies: search ended | 181, 206, 231 s |
| Sites: last training due | 244, 259, 276 s |
| Sites in the median round, after its first `Plan`: `Submit`; `SealedShares` | 0.12, 0.23, 0.28 s; 1.36, 1.51, 1.58 s |
| One release, from its cohort's last training: p50, p99 | 3.78, 7.91 s; the limit is 1.8 s from the offer |
| Offer to release: p50, p99 | First rung 6.0, 11.0 s; confirmations 30, 81 s |
| A site, up to the 90% | Computing 5%, **awaiting a core 33%**, on disk 1%, awaiting messages and trainings 61%. Its link sends 13% and receives 13% |
| The replicas' main threads together | Computing 72%, awaiting a core 13%, on disk 4%, awaiting messages 11% |
| What a concurrent trial awaits | Training at 90% of the sites 27%, more sites 7%, **the release path 42%, its next offer 24%** |
| The release path, p50 | Report 0.20 s, until the plan 1.28 s, plan and submission 0.34 s, until the commit 1.06 s, shares and release 0.63 s |
| Why the last were last | **More work, and the slowest site.** The last study's search ended at 106 s, and it then ran 7 confirmations. The other four's last confirmations awaited their last training for 60 to 74 s |

That is 1.9 times the limit of these cores, and 3.9 times that of the searches. No promise was violated, nothing was abandoned, and 39 of 40 intervals covered. All seven timing and rate goals were missed.

The first table's source then ran once on the same machine and seed:

| | Cores that the host took | Median to the target; to the end; last end | p99: before the faults; overall | Failovers | CPU seconds | A concurrent trial awaits its next offer |
|---|---|---|---|---|---|---|
| 0fd4a7f7 | 2.7 | 43; 188; 250 s | 6.6; 8.3 s | 3.8, 3.6 s | 4,548 | 13% |
| 02f3774d | 1.9 | 31; 193; 279 s | 6.0; 7.9 s | 3.4, 3.4 s | 4,749 | **24%** |

**The shorter release path does not end the studies sooner here, because their slots are empty twice as often.** The likely cause is the new limit on offers under congestion, which protects P4. That was not traced, and is the next thing to measure.

**On 32 nearly idle cores, the campaign's start shows no such loss.** Its first 56 s without faults, alternately, with the seeds 1280 to 1283:

| | Releases a second from 10 s | Release latency: p50; p99 | CPU seconds, with the start and the checker |
|---|---|---|---|
| d9386c1e | 2,162, 2,208, 2,319, 2,410 | 3.3 to 3.6 s; 4.5 to 6.3 s | 1,864 to 1,977 |
| 02f3774d | 2,350, 2,213, 2,255, 2,465 | 3.2 to 3.4 s; 4.5 to 4.6 s | 1,732 to 1,764 |

So the loss needs slower cores, the faults or the later rungs. The whole campaign on d9386c1e, alternately with 0.4.0 and with the seeds 1080 to 1082, was level with it:

| | To the target | Median study | p99 overall | Slowest failover | Releases a second | Studies within the target |
|---|---|---|---|---|---|---|
| 0.4.0 | 24, 33, 32 s | 176, 177, 165 s | 8.0, 8.2, 7.0 s | 7.4, 3.5, 3.6 s | 2,266, 2,240, 2,406 | 40, 35, 37 |
| d9386c1e | 24, 32, 25 s | 177, 177, 158 s | 6.8, 7.7, 6.2 s | 3.5, 3.5, 3.9 s | 2,181, 2,100, 2,399 | 40, 36, 34 |

### Real TCP with 2% loss

`benchmarks.real_tcp` with `consortium.toml` for 61 s, on the same 32 cores, of which the host took 1.3 to 2.4. With the seeds 4992 to 4994, it released **1,289, 1,236 and 1,324** evaluations a second from 20 s. **The goal of 1,500 is missed.**
The p99 was 8.5, 9.6 and 13.4 s. The runs had 0, 1 and 25 stalls, and no violation. One run of a commit shortly after d9386c1e, on idle cores of model 2, released 1,642.

## What stands in the way

**The reference campaign: the links, and then the cores.** Probes at every hop, in the campaign's first 35 s on 32 idle cores of model 2 (fdedbb8e), give a round's mean times:

| Seconds after the plan's step began | Plan: median site, last | Commit: median site, last |
|---|---|---|
| The leader's step has ended; its append has | 0.05; 0.07 | 1.23; 1.25 |
| A site has the request | 0.45, 0.59 | 1.63, 1.77 |
| It has computed its response | 0.51, 0.65 | 1.64, 1.77 |
| Its ledger has it | 0.55, 0.71 | 1.69, 1.85 |
| The leader has the response | 0.96, 1.20 | 2.07, 2.32 |

The commit awaits the last submission. Of those 1.2 s, the slowest links' round trip is 0.75 s, and their bytes about 0.15 s. A site's computation, disk and queue for a core are 0.12 s, and the leader 0.1 s.
So sites that cost nothing would save about 0.25 s of a latency of 3.1 s on such cores. The goals of 3.5 s at p99 and 120 s need fewer trips, or fewer evaluations. On slower or contended cores the queue grows, as the table above shows.

**1,000 sites: the wait for slow groups.** Before the kill, the wait from a cohort's last report to its plan is 2.4 s at the median and 6.2 s at p99, which alone exceeds the goal. A shorter wait [costs the slow sites their share](release-path.md#the-closing-rules-wait).
The later tail of 30 s is a slow group that is awaited and then has a dropout.

**Its failover: the handshake, and the next offers.** In the run of 6.5 s, `Lead` left at 0.7 s, and the step with 1,000 `Sync` messages took from 2.1 to 3.0 s. An inherited round was released at 3.5 s, but the promotions left with the next offers, at 6.1 s.
The two final runs had no probes, so their further 3 to 4 s are not explained.

**The hospitals' week: the slowest sites.** Slots idle for 55% of the time, because only other sites can supply the results that are missing.

## Before the speed work of 0.6.0: bdeb120b

### The reference campaign

240 real sites on 32 idle AMD EPYC cores of model 2, of which the host took 0.4. Seed 6101, one run, with a line of log per admission step, and with profilers for 65 s.

| Measure | Value |
|---|---|
| **Duration; studies ended** | **191 s**; 139, 182, 191 s |
| **Limit of the searches** | **50, 58, 69 s** |
| Limit of one confirmation | 23, 54, 56 s |
| Limit of the cores, and of a link | 97 s; 33 s |
| CPU seconds | 3,083: sites 2,157, search and gateway workers 538, replicas 240, simulated links 94, etcd 55 |
| Studies: at the target | 33 s at the median. Five of 40 ended outside it |
| Studies: last trial started | 114, 131, 136 s |
| Studies: search ended | 127, 145, 167 s |
| Sites: last training due | 145, 151, 189 s |
| Sites in the median round, after its first `Plan`: `Submit`; `SealedShares` | 0.07, 0.11, 0.15 s; 1.01, 1.05, 1.10 s |
| One release, from its cohort's last training: p50, p99 | 2.85, 5.29 s; p99 4.3 s before the faults |
| Offer to release: p50, p99 | First rung 4.5, 7.2 s; confirmations 25, 64 s |
| A site, up to the 90% | Computing 4%, awaiting a core 24%, on disk 1%, awaiting messages and trainings 71%. Its link sends 17% and receives 18% |
| The replicas' main threads together | Computing 54%, awaiting a core 7%, on disk 2%, awaiting messages 36% |
| What a concurrent trial awaits | Training at 90% of the sites 32%, more sites 10%, **the release path 48%**, its next offer 10% |
| The release path, p50 | Report 0.17 s, until the plan 1.06 s, plan and submission 0.15 s, until the commit 0.88 s, shares and release 0.45 s |
| Why the last were last | **Waiting for the slowest site.** The last five studies' confirmations were offered at 123 to 132 s, and trained at 180 to 189 s |

**`concurrent_trials` binds the offers, and admission hardly does.** Each admission step logged what stopped it. From 20 s to the first fault, 98 to 99% of the 16,000 slots are filled just after a step.

| Seconds for which it bound | `concurrent_trials` | The search had no step | Pacing | Pacing without a prepared round | All deadline and congestion limits |
|---|---|---|---|---|---|
| 0 to 20 s | 2.2 | 7.3 | 7.6 | 0.5 | 2.7 |
| Whole run | 139 | 24 | 23 | 5 | 4 |

Many slots stay empty only in the first 10 s (4,600 on average), after the cut (1,900) and after the leader's death (700).

### The fault scenarios

The 17 files ran unchanged, once each, on four machines of 8 AMD EPYC cores of model 17, with the same log of admission. Those of 12 sites, and `overload` on 2 cores, shared one machine.

| File | Abandoned against P4 | Stalls | Most that a host took | Cause |
|---|---|---|---|---|
| `overload` | **4,298** | 22 | | Not traced. It took 1,321 s |
| `exactly_k60` | **305** | 0 | 11% | Cut sites returned 8 s before the deadline, and took 3.4 s to reconnect. 387 urgent evaluations were planned together with 3,459 others, and took 1.8 s to their commit |
| `degraded_links` | **147** | 0 | 39% | Three rounds with nearly all sites were aborted when 48 links slowed down. A retry left 5.6 s after its first plan, behind nine other plans |
| `exactly_k160` | **21** | 0 | 14% | After a cut, plans of 18, 5, 4 and 4 evaluations used up the prepared rounds. The next plans waited 1.7 s |
| `short_deadline_failover` | 0 | **37** | 11% | The limit on offers during an urgent backlog bound for 82 of 215 s, mostly without a fault. Pacing followed that rate, and bound for 54 s. Half of the slots stayed empty |
| `cuts_at_peak` | 0 | **1** | 32% | The same limit, after the cut |
| The other eleven | 0 | 0 | 43% | |

Of 6,000 seeds from 960000000, 74 failed, and of 3,000 with the later features, 99.

**Machines of 8 cores cannot compare speeds.** Their hosts took 0 to 46% of the time, which changed within minutes. Every round awaits the slowest of the sites' machines: with one at 46%, 0.5.0 released 625 evaluations a second in the reference campaign, and broke P4.
A first comparison of four variants on them was discarded, and repeated on one machine of 32 cores.

**A wrong guess.** The median regret of 0.0034 on seed 6101 looked like a regression, since earlier seeds had 0.0011 to 0.0018. 0.5.0 has 0.0033 on that seed, and misses the same basin.

### 1,000 sites

`thousand_sites.toml` for 185 s, seed 6111, with the leader killed at 160 s, one machine per replica and 16 for the sites. There was no violation or stall. Before the kill, the latency was 7.1 s at p50 and 13.4 s at p99, of which the wait for a plan was 3.0 and 9.3 s.
The failover took 9.4 s. The median site had `Lead` at 1.3 s, `RevealRequest` at 3.5 s, `Sync` at 5.4 s, and its first `Plan` at 9.0 s.

### Runs while the changes were made

| Source | File | Abandoned against P4 | Finding |
|---|---|---|---|
| Partial commits, first draft | Four files and the campaign | All | Every term ended with an error in the unmasking of a packed roster, which the seeds and the local runs had not met |
| With that fixed | `exactly_k60`; four others | **14**; 0 | Not traced: their round had its shares 1.5 s before the deadline |
| The demand bound, first draft | `overload` | Stopped | Admission fell to 200 open evaluations, and never recovered. c5381d5ca fixed that |
| The demand bound, without and with partial commits | `short_deadline_cuts` | **131; 305** | The leader was cut off while a plan had reached only some sites. Its successor aborted that round before the repeated plan's answers came. With 12ab2ed8, two runs had none |
| Both, and the changes of the start | Eight other files | 0 | `overload` took 554 s, and had 22 stalls. `exactly_k60` had one: at the start, 578 deadlines began 4 s after the last report |

One run of 1,000 sites with the changes of the failover took 5.5 s instead of 9.4 s, with `Sync` at 4.0 s and the first `Plan` at 4.6 s.

### A replica's link and disk

3b8b6106, the reference campaign without faults and with 15,000 trials per study, for 270 s, with `experiments/remote_replicas.py`. The replicas were 30 ms apart, and the caps changed during the one run.

| Cap at every replica | Releases a second | Leader to each follower; back | Leader to the sites; back | Disk writes a second |
|---|---|---|---|---|
| None | 2,200 to 2,400 | 3.9; 1.4 to 2.1 Mbit/s | 115 to 126; 93 Mbit/s | 135 |
| 10 Mbit/s to each other replica, for 70 s | 1,700 to 1,900 | 3.0; 1.0 to 1.5 | 98; 85 | 120 |
| 500 disk operations a second | 2,300 | 4.0; 1.4 to 2.0 | 131; 98 | 137 |
| 100 disk operations a second | 1,800 to 2,100 | 3.1; 1.1 to 1.6 | 101; 79 | 94 |

The leader kept its term, every status poll was answered, and nothing was abandoned. The mean traffic is far below 10 Mbit/s, so the loss there is probably the delay of large appends.
A replica wrote 1.4 MB/s between snapshots, and up to 7.5 MB/s over 30 s with one. Its data directory ended at 265 to 326 MB, after 551,000 releases.

## After the speed work of 0.6.0: 2bb2c743

Later commits changed admission's start, the deadline ranks, the log's clock and the choice of sites. None of them ran at full size.

### The reference campaign

Alternately with 0.5.0 on 32 AMD EPYC cores of model 1, seeds 6301 to 6303. These are slower than the first table's, so compare only within this one. No run violated a promise or abandoned an evaluation.
**The host took a third of the cores in the first run of 0.5.0**, so that pair compares nothing.

| Measure | 0.5.0 | 2bb2c743 | Goal |
|---|---|---|---|
| CPU seconds that the host took | 5,376, 228, 28 | 14, 34, 5 | |
| Median time to the target | 143, 27.5, 24.0 s | **27.2, 27.6, 31.2 s** | 18 s |
| Median study | 456, 178, 175 s | **181, 169, 175 s** | 125 s |
| Latency before the faults: p50 | 5.2, 3.7, 3.3 s | **3.7, 3.6, 3.4 s** | 2.4 s |
| Its p99 | 6.9, 5.1, 4.7 s | **5.4, 5.2, 4.5 s** | 3.5 s |
| p99 overall | 7.0, 6.4, 6.1 s | 6.2, 6.5, 6.7 s | |
| CPU seconds | 6,909, 3,876, 3,765 | 3,685, **3,724, 3,716** | 3,700 |
| Releases a second before the faults | 176, 1,848, 2,381 | 2,229, 2,244, 2,366 | |
| Slowest failover | 6.7, 3.8, 3.1 s | 3.2, 3.1, 3.1 s | |
| Median regret x 1000 | 1.2, 1.9, 1.7 | 1.9, 1.8, 2.2 | No worse |
| Intervals that cover; studies within the target | 38, 39, 40; 40, 36, 36 | 40, 40, 40; 39, 35, 38 | No worse |
| Slowest tenth's share | 64, 71, 69% | 66, 69, 66% | No worse |
| Most exposure budget spent | 0.0, 0.3, 0.5% | **4.5, 3.0, 5.3%** | 5% |
| Stalls | 20, 0, 0 | 0 | |

**The campaign is level with 0.5.0, and every timing goal is missed.** It takes 1 to 4% less CPU time. The exposure had already risen on bdeb120b, to 4.6%, with its groups of 5. The table of seed 6303:

| Measure | Value |
|---|---|
| **Duration; studies ended** | **220 s**; 172, 213, 220 s |
| **Limit of the searches** | **54, 61, 72 s** |
| Limit of one confirmation | 29, 65, 70 s |
| Limit of the cores, and of a link | 116 s; 39 s |
| CPU seconds | 3,716: sites 2,548, search and gateway workers 689, replicas 297, simulated links 122, etcd 60 |
| Studies: at the target | 30 s at the median, 106 s at p90. Two ended outside it |
| Studies: last trial started | 142, 155, 158 s |
| Studies: search ended | 159, 172, 194 s |
| Sites: last training due | 162, 177, 217 s |
| Sites in the median round, after its first `Plan`: `Submit`; `SealedShares` | 0.10, 0.18, 0.23 s; 1.24, 1.34, 1.45 s |
| One release, from its cohort's last training: p50, p99 | 3.46, 6.70 s |
| Offer to release: p50, p99 | First rung 5.5, 8.9 s; confirmations 33, 80 s |
| A site, up to the 90% | Computing 4%, awaiting a core 29%, on disk 1%, awaiting messages and trainings 66%. Its link sends 17% and receives 17% |
| The replicas' main threads together | Computing 66%, awaiting a core 12%, on disk 1%, awaiting messages 21% |
| What a concurrent trial awaits | Training at 90% of the sites 34%, more sites 9%, **the release path 49%**, its next offer 8% |
| The release path, p50 | Report 0.18 s, until the plan 1.15 s, plan and submission 0.29 s, until the commit 0.99 s, shares and release 0.59 s |
| Why the last were last | **Waiting for the slowest site.** The last studies' confirmations were offered at 137 to 153 s, and trained at 210 to 217 s |

That is 1.9 times the limit of these cores, and 3.0 times that of the searches.

### The fault scenarios

All 17 files ran unchanged, twice each, on machines of 8 AMD EPYC cores of model 2. **33 of 34 runs kept P4, and seven had stalls, so the goal is missed.** No other promise was violated.

| File | Abandoned against P4 | Stalls | Most that a host took | Finding |
|---|---|---|---|---|
| `cuts_at_peak` | **331**; 0 | **1**; 0 | 40; 13% | After the cut of all sites, a round took 4 s from its plan to its commit. A third of the sites were on the slow host |
| `overload`, on 2 cores | 0; 0 | **22; 22** | 2% | Trainings and deadlines start late. It took 448 and 509 s |
| `below_k60` | 0; 0 | **1**; 0 | 38; 14% | Deadlines started late |
| `near_k_with_dropouts` | 0; 0 | **1**; 0 | 23; 12% | The same |
| `degraded_links` | 0; 0 | **1**; 0 | 4; 3% | Sites with a free slot did not train. Not traced |
| `short_deadline_failover` | 0; 0 | **1**; 0 | 9; 11% | One study opened nothing in its first 6 s |
| The other eleven | 0 | 0 | 26% | |

These processors are faster than those on which bdeb120b broke P4 in four files. On the slower ones, those four had no violation in one run each shortly before this commit.

Of about 44,000 seeds from 970000000, **317 failed**: 136 abandoned an evaluation that K sites had, and 101 had a gain of the log's clock. None broke P0 to P3.
Of 4,444 seeds from 10097000000, 76 failed. Five of them logged a decision for an evaluation that did not wait, which is [fixed](../bugs/interfaces/extension-promotes-a-pruned-trial.md), and two did not end. Of over 11,000 seeds of `tests.commands`, 317517 failed.
One slow machine did not finish its seeds, which is why the counts are below 50,000 and 20,000.

### 1,000 sites

185 s with the leader killed at 160 s, alternately on the same machines: one per replica, and 12 for the sites. The seeds are 6211 to 6213. One host took 25 to 51% in all runs but the first.

| Source | Before the kill: p50 | p99 | Kill to a release | Releases | Slowest tenth | Stalls |
|---|---|---|---|---|---|---|
| 0.5.0, groups of 4 | 5.6, 5.7, 5.9 s | 9.4, 10.9, 10.2 s | 6.0, 6.0, 7.4 s | 47,300, 42,000, 41,400 | 22, 25, 21% | 0 |
| 2bb2c743, groups of 6 | 6.5, 6.5, 5.5 s | **14.3, 16.7, 12.4 s** | 7.8, 5.6, 4.7 s | **31,800, 38,000, 38,400** | 40, 42, 34% | 1, 0, 0 |
| The same with groups of 4, seed 6211 | 5.7 s | 9.9 s | 6.0 s | 45,700 | 23% | 0 |

**The larger default groups cost the p99 and the releases.** With equal groups, the versions are level. The failover meets its goal in two of three runs, but its gain over 0.5.0 is within the noise on these processors.

### Real TCP with 2% loss

8912cc74, alternately with 0.5.0 on 32 older cores of model 1, seeds 6201 to 6203. The host took 3.4, 1.1 and 0 cores in the three pairs.

| | Releases a second from 20 s | Latency: p50 | p99 | Stalls | CPU seconds |
|---|---|---|---|---|---|
| 0.5.0 | 1,199, 1,445, 1,564 | 5.6, 5.0, 4.8 s | 12.3, 10.3, 13.0 s | 1, 0, 0 | 1,687, 1,708, 1,461 |
| 8912cc74 | **1,228, 1,145, 1,368** | 6.4, 6.1, 5.3 s | 12.5, 15.5, 10.0 s | 0, 5, 0 | 1,433, 1,383, 1,444 |

**The goal of 1,600 is missed, and two pairs are worse.** The cause was not traced. Before partial commits, one pair on other processors gave 1,451 without the further spare rounds and 1,559 with them, at a p99 of 11.9 and 7.2 s.
So the next thing to measure is the spare rounds' larger escrows on a lossy link.

### A site's link and disk

The reference campaign's first 60 s without faults, seed 6221, one run each. With links of 1 and 0.5 Mbit/s, it released 2,396 and 1,814 evaluations a second, at a p99 of 4.9 and 6.1 s, without a stall.
At 1 Mbit/s, the busiest site sent 3.8 MB and received 4.4 MB. A disk that 80 sites shared had 26 writes, 7 flushes and 0.35 MB a second for each, with the simulation's traces.

### What stands in the way now

**The reference campaign: `concurrent_trials` times the release path.** The slots are full, so the rate is their count over an evaluation's time, and half of that is the release path. On these cores, the simulation's CPU time alone takes 116 s, against a goal of 125 s for the median study.
Fuller slots, earlier offers and more frequent rounds gained nothing measurable. The last 60 s await one site's training of the confirmations.

**1,000 sites: the wait for whole groups.** From a cohort's last report to its plan, the p99 is 9.9 s with groups of 6, and 6.4 s in 0.5.0. Either exceeds the goal for the whole path.

**Measuring.** Hosts that take 5 to 15% change the rate by more than most of the changes do. In seven runs of four variants, the releases fell from 106,000 to 72,000 in the order of what the host took, from 3 to 18%.

## The last fixes of 0.6.0: 3c62c8f7 and 019a778e

### The fault scenarios

The files ran unchanged on machines of 8 AMD EPYC cores of model 17, once on 3c62c8f7 and twice on 019a778e. No run broke P0 to P3. **Five of the 24 later runs of 240 sites broke P4 or stalled, and two more did not end, so the goal is missed.**

| File | 3c62c8f7: abandoned against P4; stalls | 019a778e | Cause |
|---|---|---|---|
| `budget_exhaustion` | 0; 0 | **Neither run ended** | A fix of that day. See below |
| `exactly_k160` | 0; 0 | **39 and 2**; 0 | The K-th report came from a returning site, 3.9 to 4.4 s before the deadline. The plan followed after 1.3 to 1.7 s, and the shares were too late |
| `below_k160` | **25**; 0 | 0; 0 | The same, and four small plans had emptied the pool |
| `short_deadline_cuts` | **1**; 0 | **817** and 0; **40** and 0 | The 1 was in a round that ended late. In the run with 817, a host took 34% of a sites' machine |
| `short_deadline_failover` | 0; 0 | **2,051** and 0; **40** and 0 | That run followed on the same machine, which again lost 34% |
| `degraded_links` | 0; **1** | 0; 0 and **1** | First [a starved study](../bugs/rounds/large-batch-starves-study.md), which is fixed. Then links of 0.2 Mbit/s, under a load of 0.5, that delivered offers 7 s late |
| `overload` | Stopped at 813 s, half done | 0; **22** in 411 s. The other run was stopped at 60% | [The rounds' fixed costs](../bugs/limits/overload-collapse.md) |
| The other ten | 0; 0, but `mixed_epochs` was stopped | 0; 0 | |

**The pool after an outage.** Four rounds open when the sites return, and no more until a plan takes one. [Twice the spare rounds for the time of a retry](../../experiments/pool_after_outage.patch) showed no gain:
in the first 75 s of `below_k160`, neither it nor the present rule lost an evaluation in four runs each. The later losses of `exactly_k160` had prepared rounds, so it would not have prevented them.

**`budget_exhaustion`.** 53b9a3ca let a study try again after any release. Each wave of 7,000 offers reserved a different subset at each nearly exhausted site, so about four evaluations had K sites, and their release allowed the next wave.
The seeds had not shown that. With the former bound on the tries, four runs ended after 196 to 248 s.

Of about 49,000 seeds from 982000000, **299 failed**: 153 abandoned an evaluation that K sites had, 81 had a gain of the log's clock, and two did not end. None broke P0 to P3, or raised an error.
Of 20,010 seeds of `tests.commands`, 1014915 failed. After its fix, none of 18,337 others did.

### 1,000 sites

185 s with the leader killed at 160 s, one run each, without a violation.

| Source, seed | Before the kill: p50, p99 | Kill to a release | Releases by 185 s | Slowest tenth | Most that a host took |
|---|---|---|---|---|---|
| 0.5.0, 7111 | 5.5, 9.4 s | 7.4 s | 47,200 | 19% | 6% |
| 3c62c8f7, 7111, with two stalls | 7.7, 16.4 s | 18.5 s | 20,300 | 49% | 35%, of the second leader |
| A draft of the threshold per round, 7111 | 6.3, 13.9 s | 6.4 s | 36,200 | 38% | 2% |
| 019a778e, 7121 | 7.2, 15.0 s | 10.0 s | 32,600 | 39% | 14% |

**The regression stands, and no fix was tried.** With 5% dropouts, groups of 6 leave 735 sites in whole groups on average, and groups of 4 leave 815. K is 667, so an evaluation awaits nearly every group that can still become whole, the slowest included.
Split members would end that wait at the cost of exposure, and smaller groups at that of [privacy](group-size.md). The leader's main thread was busy for 70% of the 25 s before a kill, and no function took over an eighth of that time.

The reference campaign's exposure of 3 to 5% has the same cause, and [its options](group-size.md#the-exposure) were not tried again.

### The hospitals' week

In virtual time, seeds 7401 to 7408. The regret is 0.091 to 0.092 in every later row, and the slowest tenth's share 35 to 36%.

| Source | Mean hours | Range | Median study |
|---|---|---|---|
| 0.5.0 | 65.5 | 62 to 73 | 31 h, on 12 seeds |
| 2bb2c743 | 67.5 | 60 to 77 | 32 h |
| 3c62c8f7, with the allowance for rarely measured groups | 70.5 | 60 to 100 | 33 h |
| d2c43fe7, which measures their preferences instead | 77.0 | 62 to 88 | 37 h |
| 5733ca9b | 78.7 | 68 to 94 | 41 h |
| 8c1e6c19, which counts the higher rungs when choosing them | 85.8 | 68 to 108 | 46 h |
| a34cd3b4 | **86.1** | 68 to 108 | 45 h |
| A preference that more than two rare groups share averages out; not kept | 77.6 | 65 to 89 | 37 h, on 12 seeds |

**The result rule's fixes made the week 31% longer than with 0.5.0**, and were kept because they prevent wrong results. The limit in whole groups rose from 44 to 53 h, so about half of that is further training.
On 12 seeds, the last two rows take 86.0 and 74.1 h, against 65.2.

### The reference campaign

a34cd3b4, alternately with 0.5.0 on five machines of 8 cores for each of the seeds 7311 to 7313. No host took over 8%. No run violated a promise or abandoned an evaluation, and one of 0.5.0 had 9 stalls.

| Measure | 0.5.0 | a34cd3b4 |
|---|---|---|
| Median time to the target | 20.5, 24.6, 24.3 s | 23.3, 27.6, 26.2 s |
| Median study | 151, 176, 159 s | 161, 187, 173 s |
| Latency: p50 before the faults | 2.7, 3.0, 3.1 s | 2.9, 3.5, 3.4 s |
| p99 overall | 4.9, 5.8, 5.2 s | 5.9, 7.3, 7.6 s |
| Releases a second before the faults | 2,757, 2,525, 2,462 | 2,624, 2,134, 2,243 |
| Regret x 1000: median; mean | 0.8, 1.1, 1.4; 1.5, 1.5, 2.2 | 1.2, 1.4, 1.9; 1.6, 1.8, 2.8 |
| Intervals that cover | 40, 40, 40 | 37, 39, 40 |
| Most exposure budget spent | 0.5, 0.4, 0.4% | 5.7, 5.1, 4.3% |

**Each pair is worse: the median study by 6 to 9%, and the regret too. That was not traced.** The replicas share 8 cores here, so their CPU time counts for more than on one machine, where 2bb2c743 was level with 0.5.0.
There, one run of 5d31d0ee ended its median study after 164 s, at a p99 of 5.1 s and 3,330 CPU seconds. The table of seed 7311 is as before: 212 s against searches' limits of 53, 61 and 72 s. A concurrent trial awaits the release path for 48% of its time,
and the last five studies await one site's training of their confirmations, until 195 to 210 s.

### Real TCP with 2% loss

78283108, with [the copies' fix](../bugs/rounds/copies-pause-themselves.md), alternately with 0.5.0 on 32 cores of model 1, seeds 7231 to 7233. No run had a violation or a stall.

| | Releases a second from 20 s | p99 |
|---|---|---|
| 0.5.0 | 1,334, 1,502, 1,517 | 9.8, 9.5, 8.9 s |
| 78283108 | 1,350, 1,460, 1,498 | 8.7, 8.2, 9.1 s |

The versions are level again, and the goal of 1,600 is missed.

## Before the last source changes of 0.6.0: 98f85b9a and 3aa27252

The machines had 8 AMD EPYC cores: of model 17 for the real processes of 98f85b9a, and of the slower model 1 for 3aa27252. No run broke P0 to P3.

| Run | 98f85b9a | 3aa27252 |
|---|---|---|
| Seeds of `tests.commands` that fail | 0 of 20,000 | 0 of 2,000 |
| Seeds of `tests.deterministic` that fail | 74 of 10,000 | 24 of over 4,000 |
| `exactly_k160`: abandoned against P4; stalls. A host took 20% in both | **67; 1** | 0; 0 |
| `budget_exhaustion` | 0; 0, in 216 s | |
| `overload` on 2 cores of model 1, side by side, stopped at 600 s: trials; abandoned, without the checker | 14,200; 30 | 40,000; 3 |
| The reference campaign on five machines, seeds 8101 and 8141: median study; p99 | 167 s; 5.2 s | 180 s; 7.0 s |
| The same with groups of 4 | | 210 s; 9.4 s. Its replicas' host took 4% |
| 1,000 sites on 15 machines, seed 8121: p50 and p99 before the kill; kill to a release; stalls | | 7.4, 14.3 s; 9.7 s; **2** |
| `capacity.toml` with 800 open trials on 10 machines, seeds 8131 and 8132: releases a second from 20 s | | 4,680 and 4,810 |

**One kind of failure was new.** Four seeds ended a study for the sites' budgets without a cause, against none of 49,000 on 019a778e. A fix that quartered a study's open evaluations after each wait for refunds passed them,
but `budget_exhaustion` then did not end within its 400 s, in both runs. So it [did not land](../bugs/budgets/refunds-end-study.md).

**A wrong guess.** The median regret of 0.0040 on seed 8101 looked like a regression. 0.5.0 has 0.0033 on that seed in virtual time.

**The owners' slot debt costs nothing measurable.** It is inert in `benchmarks.consortia`, whose studies have no owner, so a copy of the model gave them alternately to two owners. The 48 held-out consortia, seed 11:

| Source | Hours, geometric mean | Over the limit | Regret | Confirmed | Slowest tenth's share |
|---|---|---|---|---|---|
| 019a778e | 72.2 | 1.90 | 0.093 | 98% | 48% |
| 98f85b9a. Equal with two owners and without the debt | 72.0 | 1.91 | 0.093 | 98% | 48% |
| 98f85b9a with two owners | 72.3, or +0.5 +- 2.2% | 1.91 | 0.095, or +0.002 +- 0.002 | 98% | 49% |

**A model tester's history check of 240 real sites** ran on 8aa2f634, on 32 cores, with 240 s of faults. Its 200 releases kept the promises. Its one finding was an error of its checker.

**Void runs.** One machine lost a quarter of its time to its host, which voided its runs of `model_download` and `model_evaluation`. Optuna's GP from the first rung did not finish 5,000 trials in 18 minutes.

## The released source of 0.6.0: 471ffd66

A later commit changed only the audit hook of real trainers. All machines had 8 AMD EPYC cores of model 17.

### The seeds

Of 50,000 new seeds of `tests.deterministic`, **330 failed**, against 299 of 49,000 on 019a778e. None broke P0 to P3, raised an error or hung. A seed can count in several rows.

| Failure | Seeds |
|---|---|
| An evaluation that K sites had is abandoned; the same after restarted sites lost its shares | 178; 4 |
| The log's time gains | 88 |
| A cancellation although K sites in split groups could have released | 25 |
| A study ends for the sites' budgets, after its waits for refunds | 10 |
| An offer outlasts a whole deadline without K sites | 8 |
| A study opens nothing; a deadline starts late; a site does not train | 5; 3; 2 |
| A decline, or an end for the study's budget or `max_epochs`, without a cause | 5 |
| An abandonment is late | 3 |
| A served time is off by a step of the wall clock | 2 |
| A release is late, after all clocks of the leader have stopped for 14 s | 1 |
| Sites refuse a new leader's plan, with a false alarm | 1 |

`tests/virtual/test_open_seeds.py` now has a seed of each kind that no known issue described. No fix was tried. Four of the failing seeds also ran on 98f85b9a, and failed there too.

Of 20,000 new seeds of `tests.commands`, **four failed**: 10004653, 10012545, 10016341 and 10021163. In each, one site alone is charged for retries and replaces its key, and the user ends up 0.02 to 0.05 of that site's budget above the quota.
They fail on 98f85b9a too, whose sweep had no key replacements.

### The fault scenarios

All 17 files ran unchanged, twice each. **Two runs broke P4 and three stalled, so the goal is missed.** On 019a778e, four runs broke P4, and four stalled. No cause was traced anew.

| File | Abandoned against P4 | Stalls | Most that a host took | Finding |
|---|---|---|---|---|
| `degraded_links` | **333**; 0 | 0 | 12; 14% | |
| `exactly_k160` | **16**; 0 | 0 | 29; 4% | |
| `short_deadline_failover` | 0 | **1**; 0 | 1; 3% | One study opened nothing in its first 6 s |
| `overload`, on 2 cores | 0 | **22; 22** | 0% | It took 606 and 750 s |
| `budget_exhaustion` | 0 | 0 | 17; 0% | It ended after 338 and 203 s |
| The other twelve | 0 | 0 | 6% | `rolling_restart` waits until its limit, as it says. `mixed_epochs` took 1,410 and 794 s, mostly for single evaluations in sequence |

### The reference campaign

Alternately with 0.5.0, on five machines for each of the seeds 8301 to 8303. Only the third pair had quiet hosts.

| Measure | 0.5.0 | 471ffd66 | Goal |
|---|---|---|---|
| Most that a host took | 16, 28, 2% | 14, 14, 3% | |
| Abandoned against P4 | **15**, 0, 0 | 0 | 0 |
| Median time to the target | 25.7, 35.8, 27.4 s | **30.5, 33.7, 26.1 s** | 18 s |
| Median study | 214, 186, 162 s | **202, 182, 160 s** | 125 s |
| p99 before the faults | 4.5, 6.0, 6.1 s | **4.9, 5.5, 4.4 s** | 3.5 s |
| p99 overall | 7.8, 6.8, 6.2 s | 6.8, 7.1, 5.8 s | |
| Releases a second before the faults | 2,039, 2,089, 2,322 | 2,147, 2,259, 2,479 | |
| Regret x 1000: median | 2.4, 1.7, 3.6 | 2.3, 2.2, 3.6 | No worse |
| Its mean | 4.7, 5.4, 3.3 | 3.9, 5.8, **6.1** | No worse |
| Intervals that cover; studies within the target | 40, 40, 40; 36, 34, 40 | **38, 37, 38**; 38, 34, 35 | No worse |
| Most exposure budget spent | 1.6, 0.4, 0.3% | 4.5, 4.3, 3.3% | 5% |

**The versions are level in time here, and every timing goal is missed.** These pairs neither repeat nor refute the earlier 6 to 9%. The coverage is lower in each pair, and still above the stated 90%. The table of seed 8303:

| Measure | Value |
|---|---|
| **Duration; studies ended** | **198 s**; 160, 190, 198 s |
| **Limit of the searches** | **50, 56, 70 s** |
| Limit of one confirmation, and of a link | 27, 47, 53 s; 33 s |
| Studies: last trial started; search ended | 135, 142, 153 s; 146, 153, 182 s |
| Sites: last training due | 154, 158, 196 s |
| One release, from its cohort's last training: p50, p99 | 3.39, 5.82 s |
| Machines | The replicas' was busy for 60% of the run, and the sites' for 32 to 44%. A site's link sends for 16% |
| What a concurrent trial awaits | Training at 90% of the sites 31%, more sites 9%, **the release path 51%**, its next offer 10% |
| Why the last were last | **Waiting for the slowest site.** The last five studies' confirmations were offered at 132 to 146 s, and trained at 181 to 196 s |

### Hospitals

**A wrong belief: that only 240 sites had become slower.** With 16 seeds each in virtual time, the means are 81, 76, 67 and 60 h at 240, 71, 24 and 12 sites, against 65, 58, 50 and 45 h with 0.5.0.
The limit in whole groups rose by 16 to 22%, so over half of that is further training. The 48 held-out consortia take 71.7 h against 57.4, which is 1.90 times their limit against 1.84. Their regret is lower by 0.0044 +- 0.0015.
The [cause](campaign-regression.md) was traced only at 240 sites. `plan` is within 25% for 70 of 97 studies, against 81, and more often too short.

### History checks of 240 real sites

A model tester's checker, which shares no code with the simulation's, ran on 32 cores under heavier faults and load than the first.

| Source | Seconds of faults | Releases | Abandoned although K sites responded | Stalls | Other promises |
|---|---|---|---|---|---|
| e3a495af | 600 | 613 | **63** | **3** | Kept |
| 7bd5716c | 420 | 405 | **16** | 0 | Kept |

In the first run, the machine's cores and its one disk were saturated. In the second, they were often nearly so, and the host took up to 16%. A run with the data in memory, which would show how many abandonments that causes, was not made.
