# Mid-sized consortia: a slow group sets the pace, and stays

**Decision.** Filling cohorts with split members, so that no slow group throttles the searches, shortened campaigns by 15%, and was reverted. It raised the regret, and confirmed wrong results.
`experiments/split_cohorts.patch` has its last form. The two changes to confirmations stay. The goal of 1.6 times the limit is missed.

This continues [hospital-limits.md](hospital-limits.md). Figures are from virtual time with 2 ticks per epoch, unless they say otherwise. "Before" is `bdeb120b`, and "after" is that commit with the split cohorts and the changes to confirmations.
Means of durations are geometric. *The limit* is the released work at K sites in whole groups, with dropouts.

## Workloads

`python -m benchmarks.consortia DIRECTORY` writes 96 seeded consortia of 12 to 71 sites. They have 1 to 8 slots, a few much slower sites, nightly outages, and 4 to 6 unequal studies whose cost depends on the settings.
The even ones are for tuning, and the odd ones were fixed as held out before any change. Numbers from 48 on were added after the rule, and were never tuned to: 13, 25 or 69 sites, five shorter studies,
fast sites that prefer other settings, and sometimes 600 records. From 80 on, the slow sites' preference moves the optimum. Those were not run.

## Where the time goes

`consortium_28_26` (26 sites, K = 18, 5 studies), seed 1, 4 ticks, from `benchmarks/time_table.py`. Three values are half of the studies, 90% and the last.

| Measure | Before | After |
|---|---|---|
| Duration | 89.1 h | 65.1 h |
| Limits: K distinct sites; whole groups with dropouts; one confirmation per study at the slowest site | 23.3; 34.0; 27.0 h | 24.3; 35.1; 23.9 h |
| Last trial started | 32.6, 53.9, 63.1 h | 25.6, 31.0, 42.6 h |
| Search ended | 35.7, 57.0, 66.8 h | 28.2, 34.2, 43.7 h |
| Study ended | 49.1, 80.0, 89.1 h | 45.4, 51.0, 65.1 h |
| Offer to release of a first rung: p50, p99 | 0.7, 4.9 h | 0.8, 9.0 h |
| The same of a confirmation | 9.6, 19.8 h | 9.0, 21.5 h |
| Slots up to the 90%: training; offline; idle in the searches; idle after them | 30; 3; 51; 16% | 42; 3; 42; 13% |
| Why the last study was last | A third confirmation, 17 h at the slowest site | Its confirmation: 16 h at the slowest site, then 6 h for an offline one |

The links and the leader do not matter: an epoch takes minutes, and a round seconds. `experiments/idle_slots.py` splits the slot time until the last search step, here over the first 24 held-out consortia:

| A slot | Before | After |
|---|---|---|
| Trains | 42% | 52% |
| Idles, as its site has begun every open evaluation, and **admission awaits the queues of other sites** | 46% | 36% |
| The same, but every searching study is at `concurrent_trials` | 3% | 5% |
| The same, but no study is searching | 1% | 2% |
| Idles, as K does not need its site for the other open evaluations | 6% | 4% |
| Is offline | 2% | 2% |

So neither `concurrent_trials` nor the deadlines bind. A chart of each site's trainings showed whose queue did. A cohort needs K sites in whole groups, and can use a group's members singly only if one is absent.
So the slowest member of the last needed group throttles every study. That is the slowest site of all if the fast groups have K - 1 members, as at 13 and 14 sites, and whenever a night breaks one or two groups.
One consortium of 13 sites took 244 h, where K distinct sites needed 27 h.

## The design that lost

**One choice weighs time against noise.** `choose_needed_sites` lists the times by which K results are expected, with ever more whole groups. It takes the one with the least sum of the time and a cost for the noise.
Split members have next to no weight, so w whole members raise a mean's noise by K / w - 1. A slow group thus trains as many evaluations as it can keep up with, and the others go without it.
That replaces the value of one group, and the rule of when the mates of a dropout count.

- The members of a group that could be whole count one training later. Otherwise equal groups were split by the chance phases of their queues.
- Only a deadline or an absence justifies w < 0.6 K. A first rung behind a confirmation waits for over 100 of its own trainings, which would outweigh any cost, and near K / 3 the split members pay real exposure.
- A margin counts the queue of the replacement, since a cohort no longer has the spare members of a last whole group.

Two changes do not depend on it, and stay:

- **A confirmation awaits an absent site while that could still finish.** It had required time for the absence to last as long again, and so waited for most of a night and gave up shortly before its end.
- A repeat for missing groups does not await those that the first confirmation measured. That concerns one study in 8 to 11, and was not timed apart.

## Options

15 tuning consortia, one seed. A row's duration has a standard error of 5%, mostly from further confirmations, and its regret one of 0.003. The third column has little noise.

| Variant | Hours | Last study's first confirmation opens | Interval | Confirmed | Effective cohort over K |
|---|---|---|---|---|---|
| Before | 52.9 | 39.8 | 0.041 | 0.99 | 0.95 |
| Splitting 10% of K is worth one training, as one group was | 52.8 | 37.1 | 0.042 | 0.97 | 0.92 |
| 20% is | 43.5 | 31.4 | 0.048 | 0.97 | 0.84 |
| 20%, and studies of one priority lend turns without any bound | 45.7 | 30.9 | 0.053 | 0.96 | 0.84 |
| 20%, and absent sites are awaited | 44.1 | 31.5 | 0.038 | 1.00 | 0.84 |
| The same, with queues of 0.4 typical trainings | 47.8 | 33.7 | 0.037 | 1.00 | 0.84 |
| The same as the last but one, with the margin, and 10% for complete evaluations | 50.4 | 31.8 | 0.042 | 0.99 | 0.86 |
| 20%, absent sites, the margin, and the delay of one training | 47.2 | 32.6 | 0.037 | 1.00 | 0.86 |
| The cost follows the noise, of which 30% is worth one training | 46.7 | 31.7 | 0.036 | 1.00 | 0.86 |
| The same, but 10% for confirmations | 50.5 | 32.2 | 0.038 | 1.00 | 0.87 |

**Wrong guesses.** Ordering the studies would feed the slowest site earlier: priorities and arrivals already fix the order. Rivals in split cohorts would cause the further confirmations: whole ones caused as many.
Giving the remainder of the sites to the fastest groups was not built. It would help only new rosters of some sizes, and not at night.

## Held-out results

40 consortia with 3 seeds, so 600 paired studies in each row. No run had a violation or a stall. The first block has seeds 2 to 4. The second has seeds 5 to 7, and all other changes of 0.6.0 up to then.

| Source | Hours | Limit | Ratio | Regret, against the block's first row | Covered | Confirmed | Interval | Slowest tenth: releases, results | Abandoned | Worst site's exposure |
|---|---|---|---|---|---|---|---|---|---|---|
| `bdeb120b` | 67.5 | 37.4 | 1.80 | 0.094 | 0.97 | 0.96 | 0.054 | 0.46, 0.98 | 3 | 8.0% |
| Split cohorts | 57.1 | 39.0 | 1.46 | **+0.0031** +- 0.0010 | 0.98 | 0.98 | 0.049 | **0.41**, 0.99 | 3 | 5.7% |
| With half the noise per training | 59.9 | 39.0 | 1.53 | +0.0030 | 0.98 | 0.99 | 0.048 | 0.41, 0.98 | 4 | 4.6% |
| With queues half as deep | 59.0 | 39.1 | 1.51 | +0.0016 | 0.97 | 0.98 | 0.048 | 0.38, 0.98 | 1 | 5.2% |
| 0.5.0 | 61.1 | 34.0 | 1.80 | 0.097 | 0.97 | 1.00 | 0.059 | 0.46, 0.96 | 7 | 10.6% |
| Split cohorts, and queues that shrink with a study's open evaluations | 56.6 | 38.9 | 1.46 | -0.0008 +- 0.0010 | 0.97 | 0.98 | 0.047 | **0.40**, 0.98 | 6 | 5.2% |
| The same without awaiting absent sites longer (115 runs) | 55.9 | 38.1 | 1.47 | -0.0008 | 0.97 | 0.98 | 0.052 | 0.40, 0.98 | 4 | 5.2% |

Split cohorts saved 29% up to 20 sites and 17% up to 40, and cost 5 +- 3% above. The 13 consortia above twice their limit went from 2.35 to 1.74. The limit rose, because studies had more confirmations.
`hospital_week` took 68.8 h against 72.8 on five seeds. With 25 real sites and times scaled by 1/1000, three simultaneous pairs took 172, 207 and 213 s, against 195, 204 and 283 s with 0.5.0.

## Why it was reverted

- **Wrong results.** A model tester had 8 real sites, of which the slow group preferred other settings. It was left out of 31 of 37 releases, and 3 of 6 studies confirmed settings 0.06 to 0.09 below the best.
  None of the workloads had so strong a preference. Sparing groups with a quarter of the sites fixed that case, but the tester found another at 20 sites.
- **The regret rose with the open evaluations, and not with the noise:** by 0.0020 +- 0.0006 for each one that a study has open, in a regression over 1,372 runs of 462 studies. By Little's law, a faster search with the same queues has more of them.
  Queues that shrink with a study's own open evaluations removed that (`experiments/queue_depth_by_study.patch`), but let a lender overtake its borrower.
  One depth for all studies (`queue_depth_by_load.patch`, on the split cohorts) kept that order, but six tests of the scheduler failed with it.
- **The slow sites' share is the price of the gain.** Up to 20 sites it fell from 0.57 to 0.41. It had been high because those sites set the pace.

**0.5.0 has the wrong result too, wherever K does not need the slow group.** In `experiments/opposed_groups/`, at 24 to 37 sites, it confirms settings over 0.05 below the best in 28 of 60 studies. The last form of the split cohorts did in 31.
The slow groups are in about 15% of the releases, and the search treats their difference as an offset. Once it can learn that a group prefers other settings, split cohorts are worth trying again.
It [now can](group-preferences.md).

## What remains

The first 24 held-out consortia, seed 1. The last row has all changes of 0.6.0 up to the revert, the result rule's too.

| Source | Hours | Limit | Ratio | Regret | Covered | Confirmed | Interval | Slowest tenth: releases, results | Abandoned |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 66.3 | 39.4 | 1.68 | 0.087 | 0.98 | 1.00 | 0.052 | 0.42, 0.99 | 2 |
| `bdeb120b` | 69.7 | 40.6 | 1.72 | 0.088 | 0.97 | 0.96 | 0.055 | 0.42, 0.98 | 2 |
| After the revert | 71.0 | 41.7 | 1.70 | 0.087 | 1.00 | 0.99 | 0.045 | 0.42, 0.98 | 1 |

So no time is gained: campaigns take 7 +- 3% longer than with 0.5.0, and release 6% more work. Awaiting absent sites narrowed the intervals by a tenth to a fifth, for about 1% of the time.
`hospital_week` takes 69, 75, 76, 64 and 72 h on seeds 1 to 5, against 88, 86, 67, 62 and 66 h at `bdeb120b`.

## What stands in the way

Below 40 sites, the slowest member of the last group that K needs. Beyond that, the mean hours of the study that ends last, on the first 24 held-out consortia:

| | Until its confirmation opens | In the last site's queue, or while that is offline | That site's training | Other sites' absence | Further confirmations |
|---|---|---|---|---|---|
| Before | 57.3 | 2.1 | 8.9 | 0.2 | 5.7 |
| After | 43.2 | 3.2 | 9.5 | 0.8 | 6.2 |
| Before, above 40 sites | 35.5 | 3.1 | 8.9 | 0.6 | 8.2 |
| After, above 40 sites | 29.5 | 5.6 | 10.6 | 1.8 | 7.4 |

- **Above 40 sites, the slowest site's confirmations bound the campaign.** The searches end 6 h sooner, and the confirmations then queue there. One training at that site is 0.4 of the limit, and follows the last search.
  A ratio of 1.6 needs results without that site, or no further confirmations.
- **Half of the campaigns end with a further confirmation.** Usually a rival has won at K sites, which shows only once the first winner's release has come.
- The remaining idle slots are those of sites that train every evaluation. A release needs K distinct sites.
- A short study still lacks a group that trains another's long confirmation. Awaiting it needs a deadline that starts later than rule 7 allows, or a training that can be suspended.
  The former [cost 14% of the time](hospital-limits.md#options-that-lost) at 71 sites, and was not tried again.
