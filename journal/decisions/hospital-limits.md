# The hospitals against 0.4.0, and their limits

This continues [hospital-confirmations.md](hospital-confirmations.md). All figures are in virtual time with 2 ticks per epoch, from `experiments/hospital_results.py`.
`hospital_week` is the campaign of `hospitals_240.toml`, and `forty_studies` has five times its studies at 240 sites with 8 slots.

The first limit is the released work at K sites in whole groups, with dropouts. The second is one confirmation per study at the slowest site, so a campaign
is shorter only if some results lack that site. The median study is the mean of the runs' medians. The slowest tenth's share is that of its sites in a cohort.
0.4.0 has no provisional results, so each of its results with a confirmation counts as confirmed. Exposure is the median site's, in the worst run.

## Before this pass

Seeds from 5101 on, which were new.

| Scenario | Source | Hours by seed | Limits: groups, slowest site | Median study | To target; studies | Regret | Covered | Interval: mean, median | Confirmed | Slowest tenth: releases, results | Exposure, % | Abandoned; violations; stalls |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| forty_studies | `24c7cdb` | **95.0** (95) |  | 43.5 | 4.9; 33 of 40 | 0.085 | 0.97 | 0.014, 0.013 | 1.00 | 0.19, 0.96 | 24.24 | 0 |
| forty_studies | `d9386c1e` | **67.3** (67) | 49, 54 | 30.1 | 4.3; 32 of 40 | 0.084 | 1.00 | 0.019, 0.015 | 1.00 | 0.16, 0.93 | 0.01 | 0; 0; 0 |
| hospital_week | `24c7cdb` | **173.0** (168, 177, 170, 178, 172) |  | 62.9 | 20.9; 27 of 40 | 0.095 | 1.00 | 0.095, 0.068 | 1.00 | 0.30, 0.86 | 5.16 | 0 |
| hospital_week | `d9386c1e` | **63.2** (63, 65, 63, 63, 63) | 44, 79 | 29.9 | 6.0; 28 of 40 | 0.094 | 1.00 | 0.041, 0.037 | 1.00 | 0.33, 0.84 | 0.00 | 1; 0; 0 |
| hospitals_12 | `24c7cdb` | **43.6** (38, 42, 41, 46, 47, 47, 42, 41, 44, 42, 38, 46, 45, 52) |  | 30.4 | 16.2; 21 of 42 | 0.119 | 0.95 | 0.076, 0.057 | 1.00 | 0.33, 0.96 | 2.42 | 0 |
| hospitals_12 | `d9386c1e` | **40.2** (32, 43, 34, 39, 35, 38, 42, 45, 42, 39, 49, 45, 46, 34) | 29, 15 | 28.1 | 21.4; 18 of 42 | 0.122 | 0.95 | 0.067, 0.061 | 1.00 | 0.29, 0.98 | 1.29 | 0; 0; 0 |
| hospitals_24 | `24c7cdb` | **54.4** (59, 52, 48, 56, 54, 56, 49, 51, 54, 64) |  | 35.9 | 4.9; 25 of 40 | 0.105 | 0.95 | 0.086, 0.052 | 1.00 | 0.12, 0.94 | 0.96 | 0 |
| hospitals_24 | `d9386c1e` | **52.8** (50, 48, 73, 51, 39, 53, 61, 39, 47, 66) | 28, 41 | 34.2 | 6.5; 25 of 40 | 0.109 | 0.95 | 0.074, 0.050 | 0.97 | 0.12, 0.94 | 0.49 | 0; 0; 0 |
| hospitals_71 | `24c7cdb` | **101.5** (93, 109, 108, 98, 97, 99, 107) |  | 43.6 | 13.5; 30 of 42 | 0.100 | 0.98 | 0.045, 0.033 | 1.00 | 0.30, 0.93 | 3.61 | 0 |
| hospitals_71 | `d9386c1e` | **61.9** (64, 59, 60, 61, 57, 50, 83) | 32, 62 | 30.4 | 11.8; 30 of 42 | 0.099 | 1.00 | 0.051, 0.032 | 1.00 | 0.30, 0.90 | 0.00 | 0; 0; 0 |

## Other consortia

`experiments/hospital_mixes/` has nine that nothing had been tuned to, with three to six seeds from 5201 on. The first figure of each pair is that of `24c7cdb`.
The first five rows are of `d9386c1e`, and the others have the change of the lending.

| Mix | Hours | Median study | Mean interval | Slowest tenth in the results | Remark |
|---|---|---|---|---|---|
| `lone_48` | 44, 34 | | 0.017, **0.026** | 0.90, 0.90 | Four studies only |
| `stream_100` | 151, 89 | 65, 27 | 0.063, 0.058 | 0.91, 0.89 | |
| `ample_60` | 33, 33 | 27, 19 | 0.029, **0.034** | 0.97, 0.99 | Serial confirmations in three runs of four |
| `dropouts_18` | 51, **54** | 40, 42 | 0.086, 0.094 | 0.88, 0.97 | The limit of whole groups is 52 h. 0.4.0 splits them, for 8% of the exposure budget against 2% |
| `epochs_32` | 102, 79 | 34, **39** | 0.033, **0.081** | 0.97, **0.75** | Fixed below |
| `seven_7` | 49, **55** | 43, 44 | 0.105, 0.091 | 1.00, 1.00 | Likewise: the limit is 52 h, and the exposure 41% against 14% |
| `unlimited_20` | 61, 54 | 53, 35 | 0.048, 0.047 | 0.92, 0.92 | |
| `enrolled_40` | 82, 69 | 55, 36 | 0.224, 0.228 | 0.75, 0.77 | A fifth of the sites decline each study, so every result is provisional |
| `half_64` | 69, 44 | 16, 11 | 0.022, **0.067** | 0.96, **0.75** | Open, see below |

**Studies with different epoch lengths were the hard case.** A long confirmation holds the slowest site for 20 to 40 h, and a short one's deadline is 5 to 11 h.
A short study that ends meanwhile lacks the slowest group.

In `epochs_32`, equal shares ended all searches together. A study could borrow turns only for its last four trainings, counted in its own. They now count in the lender's, if those are longer.
Campaigns with one epoch length are unchanged.

| `epochs_32`, the same four seeds | Hours | Median study | Mean interval | Slowest tenth in the results |
|---|---|---|---|---|
| Before | 87 (90, 108, 76, 73) | 39 | 0.081 | 0.77 |
| **After** | 71 (70, 74, 67, 73) | 22 | 0.037 | 0.97 |

In `half_64`, short studies *arrive* during the long confirmations. No order helps there, only a way to suspend a training. Their intervals say so: 0.08 to 0.15 instead of 0.02.

## Options that lost

`hospital_week`, seeds 5201 to 5212, unless a row has fewer. Two of them have a winner that diverges only at the last rung, and take 81 and 84 h.

| Variant | Hours | Median study | Mean interval | Slowest tenth in the results |
|---|---|---|---|---|
| Unchanged | 66.9 | 31.8 | 0.045 | 0.81 |
| A group is worth 0.7 trainings instead of 1.1 | 66.1 | 30.7 | 0.051 | 0.77 |
| It is worth 1.6 | 67.1 | 34.8 | 0.046 | 0.81 |
| A group is worth at least 0.16 of the study's search time (8 seeds; 66.2 h and 0.047 unchanged) | 71.9 | 31.8 | 0.040 | 0.83 |
| A site's outage is expected again a day later, and its return is awaited (4 seeds; 64.5 h unchanged) | 67.1 | 32.7 | 0.037 | 0.83 |
| The same, but finished sites are not awaited | 66.2 | 31.5 | 0.039 | 0.82 |
| The prediction only closes a confirmation before nightfall | 66.3 | 31.5 | 0.038 | 0.81 |
| The same, but an overdue site is still awaited | 67.7 | 32.0 | 0.044 | 0.79 |

**Predicted outages** (`experiments/predicted_outages.patch`, on 4ea49a54) looked promising, since half of the confirmations close during a night, with an effective cohort of 100 to 140 instead of 210.
But a known return is awaited, which moved a third of the runs to 72 h. Closing before nightfall gains only if it also drops overdue sites, which hides settings that make a slow site late.
In `stream_100` it saved 6.5 h, with intervals of 0.064 instead of 0.056. So it moves along the trade-off between time and the slow sites, and the first night cannot be predicted at all.

**A confirmation that always waits for room at the slowest site** needs a weaker check for stalls. At 71 sites it took 67 h instead of 59, for a share of 0.96 instead of 0.92 and intervals of 0.043 instead of 0.050.
At 24 sites and in `half_64` nothing changed.

Two were not built:

- **Not awaiting the mates of a dropout,** whose weight is 1/1024. That would free the slowest site in 9% of the confirmations. But the result rule treats a group as missing at random only if all its members have finished,
  and the site then trains the winner anyway, for its own model.
- **Repeating the winner at K idle sites** while its confirmation queues at the slowest one. 30 of 284 studies had serial confirmations. Their timelines suggest a gain of about 9 h in one run of ten, for one more training in most studies.

## Two other changes

**A margin had halves of two groups instead of a whole one,** because the finished members of withdrawn groups stay assigned. With groups of 2 and a jitter of 0.4 to 0.5, 8 of 122 cohorts then had only K sites, and now none.

**Admission's slow start at 1,000 sites** counted one plan per closing window until the deadline, as if each window had a failover. Beyond the fifth, a window now counts two of its three possible plans. In the model's first 85 s of
`thousand_sites.toml` with the random sampler, 80,000 evaluations open instead of 75,000. With 1,000 real sites, one run opened all 80,000 without a stall, where earlier ones had stopped at 56,000. The cost: a consortium that releases fewer than about 170 a second
can now be overloaded by its first evaluations with long deadlines. Before, that was 90.

## What stands in the way

Mean hours of the study whose confirmations start last, on the seeds above:

| Scenario (runs) | Its last trial starts | Until its confirmation opens | In the queue of the last site | That site's training | Further confirmations and outages |
|---|---|---|---|---|---|
| `hospital_week` (12) | 52.3 | 1.0 | 4.3 | 9.2 | 0.1 |
| 71 sites (8) | 30.2 | 3.2 | 10.8 | 9.1 | 5.6 |
| 24 sites (22) | 26.0 | 2.3 | 9.2 | 9.6 | 4.7 |
| 12 sites (26) | 25.8 | 2.3 | 0.6 | 10.1 | 1.4 |

- **The searches are at the groups' limit.** At 12, 24 and 71 sites, the last trial starts at 26 to 30 h, and the limit for all released work is 27 to 32 h. The idle slots are those of the large sites:
  they train every evaluation already, and a release needs K *distinct* sites.
- **The rest is the slowest site,** which needs about 10 h for a confirmation. At 24 and 71 sites it has one slot, trains them back to back from about hour 4 on, and all others idle after hour 32.
  0.4.0 has the same bound at 24 sites, which is why half of its time cannot be had with that site in the results. At 12 sites, one such training follows the last search.
- **`hospital_week` cannot end before about 60 h.** Its last study arrives at 48 h, searches for 3 h, and needs that training.
- **Its slowest two groups are saturated.** Eight confirmations would take the slowest site 79 h. So valuing a group half as much again adds 3 h to the median study, and nothing to the slowest tenth's share.
  The share of 0.4.0 came with 150 h and more.
- **The median study is set by the first night.** The fourth and fifth confirmations open at 15 and 19 h, and 24 sites, three of them among the slowest eight, cannot start a training from 16 to 24 h.

## Results

The frozen source, on seeds from 5301 on, which were new. Virtual time is deterministic, so the runs were not alternated. The last `hospital_week` row has twelve further seeds.

| Scenario | Source | Hours by seed | Limits: groups, slowest site | Median study | To target; studies | Regret | Covered | Interval: mean, median | Confirmed | Slowest tenth: releases, results | Exposure, % | Abandoned; violations; stalls |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| forty_studies | `24c7cdb` | **75.7** (76) |  | 40.6 | 25.9; 22 of 40 | 0.111 | 0.97 | 0.012, 0.010 | 1.00 | 0.20, 0.94 | 31.21 | 0 |
| forty_studies | `02f3774d` | **63.9** (64) | 43, 43 | 26.5 | 22.5; 22 of 40 | 0.111 | 1.00 | 0.023, 0.015 | 0.97 | 0.19, 0.91 | 0.01 | 0; 0; 0 |
| hospital_week | `24c7cdb` | **149.8** (135, 149, 154, 160, 150) |  | 61.3 | 24.8; 29 of 40 | 0.095 | 1.00 | 0.109, 0.085 | 1.00 | 0.29, 0.86 | 7.22 | 0 |
| hospital_week | `02f3774d` | **63.3** (60, 63, 64, 66, 63) | 44, 73 | 31.2 | 21.1; 27 of 40 | 0.097 | 1.00 | 0.042, 0.037 | 1.00 | 0.35, 0.82 | 0.00 | 1; 0; 0 |
| hospital_week | `02f3774d` | **69.3** (64, 84, 61, 64, 66, 72, 76, 64, 84, 66, 65, 65) | 46, 80 | 33.3 | 12.2; 64 of 96 | 0.096 | 1.00 | 0.047, 0.043 | 1.00 | 0.33, 0.81 | 0.00 | 2; 0; 0 |
| hospitals_12 | `24c7cdb` | **44.6** (45, 41, 44, 47, 48, 45, 45, 42, 44, 42, 42, 46, 47, 48) |  | 31.7 | 17.6; 18 of 42 | 0.120 | 0.90 | 0.079, 0.057 | 1.00 | 0.36, 0.99 | 2.61 | 0 |
| hospitals_12 | `02f3774d` | **42.7** (41, 38, 42, 48, 35, 36, 32, 35, 45, 36, 39, 44, 53, 72) | 30, 15 | 32.8 | 20.9; 18 of 42 | 0.121 | 0.88 | 0.074, 0.061 | 0.98 | 0.31, 1.00 | 1.55 | 2; 0; 0 |
| hospitals_24 | `24c7cdb` | **55.3** (61, 54, 54, 56, 54, 55, 55, 54, 53, 57) |  | 35.0 | 12.2; 27 of 40 | 0.102 | 0.95 | 0.107, 0.065 | 1.00 | 0.13, 0.88 | 1.04 | 0 |
| hospitals_24 | `02f3774d` | **52.8** (49, 58, 49, 48, 57, 78, 45, 46, 51, 48) | 28, 39 | 34.3 | 10.2; 24 of 40 | 0.109 | 0.95 | 0.062, 0.050 | 1.00 | 0.18, 0.90 | 0.49 | 1; 0; 0 |
| hospitals_71 | `24c7cdb` | **96.8** (95, 93, 84, 95, 104, 114, 93) |  | 43.2 | 36.7; 28 of 42 | 0.100 | 0.95 | 0.046, 0.027 | 1.00 | 0.31, 0.93 | 3.61 | 0 |
| hospitals_71 | `02f3774d` | **60.9** (51, 54, 58, 72, 59, 62, 70) | 31, 59 | 29.5 | 12.2; 23 of 42 | 0.109 | 1.00 | 0.042, 0.033 | 1.00 | 0.29, 0.92 | 0.00 | 0; 0; 0 |

| Goal | Measured | |
|---|---|---|
| `hospital_week` in 72 h | 60 to 66 h on 13 seeds, and 72, 76, 84 and 84 h on the others | Met on the first three, **not on every seed** |
| Its median study in 30 h | 31.5, 31.6 and 32.5 h; 28 to 42 h over the 17, with 5 under 30 | **Missed** |
| Its median time to target in 35 h | 27, 10 and 15 h, over the two thirds of the studies that reach it | Met for those |
| 12, 24 and 71 sites in half the time, or 1.3 times the limit | 0.96, 0.95 and 0.63 of the time; 1.4, 1.35 and 1.03 times the higher limit | Met only at 71 sites, and only against the slowest site's limit |
| `forty_studies` spends 1% of the exposure budget | 0.01% against 31% | Met |
| Regret no worse | +0.004 +- 0.002 over 204 paired studies, and +0.009 +- 0.004 at 71 sites. On the earlier seeds, +0.001 +- 0.002 | Level or slightly **worse** |
| Coverage, and the confirmed share | 0.88 to 1.00 against 0.90 to 1.00; 2 of 204 results are provisional | Level |
| Interval width | Narrower in the mean, but 0.023 against 0.012 in `forty_studies` | **Missed** there |
| The slowest tenth's share of the results | 0.82 against 0.86 in `hospital_week`, and 0.91 against 0.94 in `forty_studies`. Level at 12 to 71 sites | **Missed** |

`blindtune simulation model` with its default of 4 ticks took 161 s for seed 5301 on a busy core, and gave 60.8 h and a median study of 26.8 h. `epochs_32` on four new seeds took 75 h, with a median study of 23 h,
intervals of 0.055 and a share of 0.91.

This pass did not change the campaigns with one epoch length: `d9386c1e` takes 40.1, 52.8 and 61.8 h on the same seeds of the three small ones, and 70, 76, 84 and 84 h on the four long ones of `hospital_week`.
The 2.6 h at 12 sites come from four seeds with further confirmations.

## Next

1. Each of the four long runs has a study with three to six confirmations, and a candidate that scored far worse at the last rung than predicted. Their limit of the groups is 51 h instead of 45. A search that sees such a collapse earlier would gain most.
2. At 12 sites, a rival's dropout is replaced by the whole slowest group, which takes 10 h and blocks the other studies' replacements. Seed 5314 has several, and takes 72 h. One fast split member would do, for some exposure.
3. A training that can be suspended would let a short confirmation pass a long one at the slowest sites.
