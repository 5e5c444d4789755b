# Coordination in the reference campaign

**Decision.** Two small changes stay: a max-min share of the advised steps, and a new leader's first release replaces its queued steps.
Earlier refills, aligned reports and more frequent rounds gained nothing. **The goals of 18 s to the target, 125 s per study, and a latency of 2.4 and 3.5 s are missed.**

## Method

`scenarios/benchmarks/mixed_links_240.toml` is a second workload: three kinds of link, and studies of 120 to 2,400 open trials. `mixed_links_40.toml` is for few cores, but saturated five shared ones, so its runs separated nothing.
Figures in virtual time add to the model's leader 40 and 30 microseconds per offer and planned evaluation, 0.3 ms per request and 80 ms per advice. That script was throwaway. Seeds differ by 2 to 4% in the rate.

## What stands in the way

From two real runs of bdeb120b on 32 cores (seeds 2701 and 6101):

| Goal | Measurement |
|---|---|
| A study of 125 s | An evaluation is open for 6.0 s on average, of which 2.85 s follow its cohort's last training. From 10 s on, **94 to 96% of the slots are full**, so no refill gains more than 6%. The median study's last trial starts at 129 s, and its confirmations take the slowest site 35 to 50 s |
| 18 s to the target | The first trial within the target opens after 17.5 s, in the study's fourth generation of 4.7 s. It is released at 22 s and recommended at 25 s. Empty slots cost 4.3 s at the start, but three times the pace of offers left the releases by 20 s unchanged in the model: the larger rounds are slower |
| A latency of 2.4 s | Even the fastest 2% of a round take 2.25 to 2.6 s. The "wait for the plan" of 1.06 s has **0.63 s of trips**, the report's and the plan's. Of the rest, 0.28 s is half an interval of rounds |
| 3.5 s at p99 | It is 3.5 to 4.1 s in each 5 s without faults, and 5.1 s from 5 to 10 s. The tail is the closing rule's wait, which [buys the slow sites' share](release-path.md#the-closing-rules-wait) |

The start also awaits the first prepared round until 2.8 s, because the studies arrive as the last sites join. Offers are at a tenth of their pace for 1 s meanwhile.

## Overlapping a release with the next offer

The design review counted only unplanned evaluations against `concurrent_trials`. That key is "an upper limit on the number of open trials", so this was not built. The variants keep the limit.

Releases a second from 10 to 34 s, in virtual time with the random sampler, seeds 1 and 2. `experiments/offers_at_release.patch` applies to 733f3d60.

| Variant | Rate | Median latency, s |
|---|---|---|
| As it was: steps are advised for half of the planned evaluations, and offered after each plan | 2,746, 2,637 | 2.59, 2.63 |
| Advised for the next round to be released | 2,633, 2,640 | 2.60, 2.64 |
| For the committed rounds and one more | 2,701, 2,763 | 2.59, 2.60 |
| The former, and offered with each release instead | 2,702, 2,775 | 2.68, 2.71 |
| The latter, and offered at both times | 2,720, 2,752 | 2.81, 2.72 |

An offer has 19 bytes, so a batch takes a slow link 0.2 s. At any other phase it delays a plan or a commit by what it gains.

Real processes on 32 cores, the first 45 s, with `experiments/refill_switches.patch` on 8b9dcfe1. **The host's share of the cores explains the order**, so any gain is below about 4%.

| Variant | Seed 7101: releases; p50, p99; the host's share | Seed 7102 |
|---|---|---|
| None | 95,580; 3.11, 4.7 s; 5% | 81,160; 3.77, 5.7 s; 14% |
| The max-min share, the young study's prefetch and a pace of 0.6 (both below) | 91,202; 3.39, 5.2 s; 8% | 106,302; 2.95, 4.2 s; 3% |
| Also the next batch sooner, while searches owe more steps than the last one had | 72,003; 4.05, 6.1 s; 18% | 99,961; 3.27, 5.5 s; 5% |
| Also a round every 0.36 s, not 0.53 s | 87,972; 3.42, 6.7 s; 8% | 88,747; 3.44, 5.8 s |

The last two raised the p99 by about 1 s at an equal share.

## The max-min share (kept)

Each study could request an equal share of the paced offers, also if most needed far less. Only the second workload showed that: its study of 2,400 slots filled 1,270.

| Second workload, virtual time | Equal share | Max-min share |
|---|---|---|
| With the former admission, seed 1: releases a second | 2,274 | 2,447 |
| With the demand bound, seeds 2 to 4: releases by 10 s | 12,683, 11,915, 11,974 | 14,773, 13,366, 13,669 |
| By 32 s | 65,564, 63,606, 64,101 | 66,641, 66,093, 66,848 |
| That study's open trials from 5 to 10 s | 1,500 to 1,580 | 2,150 to 2,180 |

The demand bound's higher pace had removed most of the loss. The reference campaign is level, since its studies need similar rates. Where slots are short, the share stays equal.

## Reports that arrive just before the plan

`experiments/aligned_reports.py` gives the modelled sites the plan's time for free. No message was built, since that bound gains nothing.

| Median latency, p99, in seconds | Own timer | One report per interval | Two |
|---|---|---|---|
| Reference campaign, two seeds | 2.59, 2.63; 3.6, 3.8 | 2.75, 2.69; 4.4, 3.6 | 2.64, 2.62; 3.7, 3.6 |
| Second workload | 2.08; 2.9 | 2.18; 3.0 | 2.11; 2.9 |
| 1,000 sites with epochs of 9 s, two seeds | 4.09, 4.08; 6.4, 6.1 | | 3.89, 3.76; 7.8, 7.3 |

The estimate of 0.16 to 0.5 s omitted two costs. All sites must send early enough for the slowest link. And the closing rule measures silence, which it then sees only in whole intervals: at 1,000 sites, the slowest tenth's share rose from 42 to 74%, and a third fewer evaluations had closed.
The model's sites share one timer anyway, which may understate the gain. But even reports every 0.08 s together with dropouts that are known at once save only 0.2 s.

## Promotions after a failover (kept)

At 1,000 real sites, the first release came 5.1 s after the kill, and the first decision on it reached the sites at 9.4 s. A new leader gets advice while its sites synchronize, so by the model's traces the promotions queue behind about 2,000 earlier steps. A prune awaits every site's barrier.
Now a study's first release under a new leader discards its queued steps, once.

| From the first release to the first decision, s | |
|---|---|
| Real, bdeb120b, one run | 4.3; the failover took 9.4 |
| Real, with this and the two switches below, one run | **1.5; the failover took 5.5**. The other 1.1 s came before the first release, with other changes |
| Virtual time, five seeds: without | 1.7, 3.6, 3.7, 2.0, 3.6 |
| Only the sooner next batch | 3.6, 3.7, 2.4, 2.1, 3.9 |
| Both | 2.2, 2.3, 1.8, 1.9, 3.0 |
| Again, with partial commits: without | 2.5, 2.5, 1.7, 1.7, 2.1 |
| The kept change alone | 2.8, 2.8, 1.1, 1.9, 1.7 |
| Also offers within a quarter of an interval after the first release | 1.7, 2.9, 3.0, 2.4, 3.0 |

The real run also had the sooner next batch, and ignored congestion until a term's first barrier was answered. The first harms the start, and the second showed no gain in three seeds, so neither was kept. **The kept change shows no gain by itself in the model, and was not timed by itself on real processes.**
The model's runs drain their queues in one or two batches, and spend the 2 s on plans' steps and on congestion. The change stays for the case of the first real run, whose batches had 12 to 365 offers.

Forwarding the escrows to the followers was not built. In the model's traces, no inherited round was aborted. The first real run had 3.6 s from `Sync` to the first plan, and the second 0.6 s.

## The search's first generations

Half of a study's second generation is advised before its first releases, and so is random. `experiments/search_tuning/prefetching_study.py` has the leader's queue. Effects are 100 times the change of a logarithm, in 96 pairs:

| Change | Problems | Time to target | Regret at 8 to 13 s | At 30 s |
|---|---|---|---|---|
| Prefetch only up to 10 or 15% of the study's releases (`experiments/young_study_prefetch.patch`) | Tuning | -3 +- 3 | **-21 +- 3** | +3 +- 6 |
| | Held out | 0 +- 3 | **-14 +- 3** | -1 +- 6 |
| New trials follow the power 0.6 of the spent budget, not 0.85 | Tuning | -4 +- 3 | -4 +- 2 | -4 +- 5 |
| | Held out | -4 +- 3 | -5 +- 2 | -8 +- 5 |
| | Held out, whole studies, 60 pairs | +8 +- 6 | | |
| The power 0.4 | Tuning | +7 +- 3 | +12 +- 3 | +23 +- 5 |

**Wrong guess: the random second generation delays the target.** The early lead is gone after 14 s. Neither change was taken. The prefetch also made seed 7036577 fail, though by chance: 4 of 12 other draws fail with it, and 3 without.
