# What the last rung is expected to add

This continues [common-seed.md](common-seed.md).

## Problem

With sporadic divergence, 6.1% of 1,000 studies confirmed a wrong result, and the goal is 5%. In most of the 25 cases that I read, the trained candidates had scored 0.55 against a forecast of 0.72,
and the posterior took that for common overfitting. But the best candidate's true score was 0.78: the forecasts stood at the level of the highest lower rung, as if training ended there.
So a loss of 0.23 looked like 0.17, and an untrained candidate's chance was understated by 0.06. The reference campaign has the same offset.

## Decision

The forecasts rise by 0.6 times the previous rung's mean gain less its standard error, and by at most 0.05.

Paired runs of `benchmarks.result_rule`'s mixtures with sporadic divergence: 400 from seed 9,000,000, on which I found the cause, and 600 from 9,100,000.
The hours are those of `experiments/result_rule/scarce_final_stage.py` on seeds 1,000 to 1,479.

| Fraction of the gain | Wrong and confirmed: the 400; the 600 | Wrong, of the 600 | Final stage at hospitals: hours; over 24 h; regret |
|---|---|---|---|
| 0 | 6.3%; 6.0% | 25.5% | 12.8; 2.3%; 0.0061 |
| 0.5 | 5.3%; 4.8% | 23.7% | 12.9; 2.9%; 0.0059 |
| **0.6, less the standard error** | Not run; 5.2% | 24.0% | 12.9; 2.9%; 0.0059 |
| 0.7 | | | 13.2; 4.0%; 0.0058 |
| 1, with a limit of 0.1 in the mixtures | 4.5%; 4.5% | 23.2% | 13.5; 5.0%; 0.0056 |

A paired difference has a standard error of 0.8 points on the 600. On 800 mixtures without sporadic divergence, the fraction 1 changed nothing but the epochs, by +1.4%.

**The whole gain meets the goal, and was rejected.** The benchmark's curve gains equally at every rung, so that fraction fits only the benchmark. The simulator's objectives saturate, as real curves do, and add about 0.4 times
the previous gain. There, a healthy release then looked suspect, and twice as many studies ran serial confirmations. Without the standard error, four noisy trials of a flat curve cost 7 confirmations instead of 3.

## What failed

Replays of the last decision, counting which of 25 wrong and 195 right confirmed results become provisional:

| Option | Wrong | Right |
|---|---|---|
| No chance of a hidden common seed | 1 | 1 |
| A collapse is suspected from 3% instead of 8% | 2 | 1 |
| A collapse's loss has the forecasts' own errors | 1 | 1 |
| A large common shift widens the residual, by 0.3 times its scale | 7 | 12 |

**A replay does not predict a run.** The last option gave 7.0% against 6.3% in whole runs: the study trains one more similar rival, and confirms the same result.

## A noisy release as the level of a collapse

`exactly_k160.toml` did not end within its 500 s. During an outage, a last rung had a noise of 0.2 and a score of 1.35. The search selected it for that, and the rule took its lower bound of two deviations as the level to expect.
All 35 healthy releases of 0.82 were then one collapse: the study recommended the noisy trial, reported `low_score`, and repeated its confirmations in series. A release of the search now needs four deviations to set that level.

## Deletions

27 further parts were disabled one at a time, against 792 scripted tests of results. 16 fail a test. Of the other 11, these were disabled together in 1,100 paired mixtures:
a baseline's collapse at the others' level, the lower prior of sporadic collapses in large rosters, any rival after a probable collapse, the unit's highest release, and the samples' excess over the range.
The run also trained a rival's second confirmation at every site. The regret rose by 0.0030 (± 0.0015) with sporadic divergence and by 0.0024 (± 0.0016) without, for 12 lines, so they stay.
The remaining ones have one to six lines each, and were not measured: the binomial loss, the tolerance for noise, the forecast's risk, the attempts of repeats, and the refresh after a failure.

So ablation cannot halve the size. That needs one posterior that includes the search's model, or fewer promised cases.

## Results on new seeds

`python -m benchmarks.result_rule --first-seed 10000000` on 02f3774d, with 24c7cdb's rule on the same seeds in parentheses. Each is one deterministic run.

| Studies | Wrong and confirmed | Wrong | Provisional | Covers | Mean regret | Epochs |
|---|---|---|---|---|---|---|
| All 2,000 | 1.4% (19.8%) | 10.1% (23.1%) | 35.4% (4.7%) | 95.0% (95.4%) | 0.0207 (0.0390) | 310 (265) |
| 329 without a fault | 0.3% (0%) | 0.3% (0%) | 0% (0%) | 96.4% (93.3%) | 0.0041 (0.0041) | 254 (231) |
| 1,661 without sporadic divergence | 0.8% (15.8%) | 8.0% (18.2%) | 33.0% (4.0%) | 96.0% (96.3%) | 0.0144 (0.0252) | 299 (261) |
| 339 with it | 4.4% (39.5%) | 20.4% (46.9%) | 47.2% (8.0%) | 90.3% (91.4%) | 0.0513 (0.1063) | 365 (284) |

No confirmed result is untrainable (161 were). The regret is lower in 23 of the 25 segments, and level without a fault and with cancellations.
**The 4.4% has a standard error of 1.1 points.** With the 600 studies above it is 4.9% (± 0.7), so the rule is at the goal of 5%, not clearly below it. The one wrong result without a fault has 12 sites, a regret of 0.055 and an interval that covers.

| The study assumes a common seed | Result |
|---|---|
| Rightly (`--common-seed --count 1200`) | Confirmed intervals cover in 90.2%, and in 88.1% of the segment with seed variance. **With sporadic divergence, 13.7% of 205 studies confirm a wrong result**, and confirmed intervals cover in 54% |
| Needlessly, on the first 500 seeds | 378 epochs instead of 314, and 61% confirmed instead of 66%. The idle repeats keep the median width at 0.030 against 0.032. Without idle slots it is about 0.1 |

The rule has 1,671 lines, and 1,974 with `result_summary.py` and all of `notices.py`. The goal was about 1,150.

The tutorials ran 24 (screening), 9 (digits) and 2 (joint) times with this rule, on 4 busy cores, and all passed. The screening winner's AUC was 0.968 to 0.978 against a limit of 0.827, and the digits winner's accuracy 0.815 to 0.838 against 0.495.
In the 18 screening runs whose files I kept, the highest last-rung noise was 0.0267 against a limit of 0.03. It follows from the cohort, here two whole groups.

## The cost at 12 hospitals

`hospitals_12.toml` in virtual time, on 02f3774d with and without the last rung's gain:

| Seeds | Hours without; with | Covered | Mean regret |
|---|---|---|---|
| 5301 to 5315 | 40.9; 41.9 | 43 of 45; 43 of 48, with seed 5316 | 0.120; 0.122 |
| 5321 to 5352 | 41.3; 42.7 | 90 of 96 in both | 0.129; 0.127 |

So it costs 3% of the duration there, more than the replay without queues predicted: 7 of the 47 runs are 4 to 23 h longer, and one is 19 h shorter. The first seeds were rerun because their coverage had fallen, which the others do not repeat.
