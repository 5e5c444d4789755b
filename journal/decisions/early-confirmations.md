# Confirmations beside the last trials

**Decision.** From 1,000 trials on, confirmations start when fewer than `concurrent_trials` trials are left to start and 85% of the search's epochs are released.
Promotions end earlier and favor the upper rungs, and the best niche gets half of the last third's proposals. Studies below 400 trials are unchanged.

## The problem

The reference campaign's median study ended after 168 s, against a goal of 160. Its last trial started at 118 s, its confirmations at 123 s, and its last promotion
ended at 138 s. A trial that replaced an abandoned one after 123 s would have repeated all four confirmations.

## Options

Paired studies of 5,000 trials under `experiments/search_tuning/rate_limited_driver.py`, on eight built-in objectives and the seven of `irregular_objectives.py`.
The scripts were throwaway. Each set has its own landscapes. Regret is the change of log(final regret + 0.001) against `a1bd5da`'s rules, whose regret is 0.0024 to 0.0029.

| Set (pairs) | Option | Median seconds | Regret, % | Intervals that cover, % |
|---|---|---|---|---|
| 1 (45) | Before | 146.4 | | 93 |
| | Confirm before the last 330 trials | 135.0 | +9 +- 3 | 89 |
| 2 (75) | Before | 141.9 | | 96 |
| | The same, but only with 85% of the epochs released | 136.1 | +6 +- 2 | 93 |
| | And promotions end at 95% of the trials | 133.6 | +6 +- 2 | 96 |
| | And 60% of the proposals for the best niche, from 70% of the trials | 136.3 | -5 +- 4 | 97 |
| 3 (75) | Before | 139.5 | | 97 |
| | All of that, with 50% from two thirds | 133.9 | +2 +- 4 | 89 |
| | **And the promotion index without the step's cost** | 132.0 | -10 +- 6 | 96 |

The last row's mean duration is 8.7 s shorter. Its lower regret is within two standard errors, and it was the best of six options. In the product, promotions end at
97% of these studies' trials, because that share follows `concurrent_trials`.

An early start alone costs what [an earlier attempt](recommendation.md) found: it resembles a smaller study, whose remaining trials can only challenge the result.
The gain is that of the other changes, taken as time.

**The first version had no condition on the epochs.** A study that started all its trials at once then held four steps back, and could confirm its first releases.
A test of the admission window found that.

Mean regret x 1000 on the tuning problems, with `rate_limited_sweep`:

| Problems | Runs each | Now | `a1bd5da` |
|---|---|---|---|
| LCBench, 5,000 trials | 32 | 5.7 | 7.4 |
| LCBench, 1,000 trials | 32 | 11.6 | 11.3 |
| Real training, 1,000 trials | 20 | 26.7 | 26.6 |

Studies of 400 to 999 trials get only the larger share for the best niche, and were not measured.

With 1,000 open trials and three times as long epochs, 30 pairs ended 6 +- 1 s sooner, with a change of regret of -1 +- 9%. Under the production leader in virtual time,
with one study of each kind of the reference campaign and its faults, the mean end fell from 153 to 148 s (one seed).

## Small studies, measured again

Their search is unchanged, so the first two columns differ only by the scheduler and by chance. Regret x 1000 at 300 trials, 40 runs each:

    python -m benchmarks.search small --split held-out --families network lcbench --seed-offset 10 \
        --set trial_count=300 concurrent_trials=8 --lcbench-directory DIR --output-path output/search.jsonl

| Held-out | `c984098` | `a1bd5da` | `cf0e848` | Best packaged peer, recorded on other seeds |
|---|---|---|---|---|
| Real training | 68.5 +- 2.5 | 69.6 +- 2.4 | 76.8 +- 3.4 | 69.2 |
| LCBench | 26.8 +- 2.0 | 25.4 +- 1.8 | 23.2 +- 2.0 | 23.7 |

**LCBench may be worse than at `cf0e848`:** by 16% here (1.3 standard errors), and by 7% and -3% in [two earlier comparisons](search-simplification.md).

## One slot per site

In `scenarios/single_slots_eight_studies.toml`, the slowest site needs 790 to 890 s for the nine confirmations. It trains them without a gap, but with shares in
proportion to the priorities, seven of them are due only after 800 s. Virtual time, seeds 1 and 2:

| Option | Useful slot time, % | Duration, s |
|---|---|---|
| `a1bd5da` | 49.2, 51.2 | 1,591, 1,523 |
| The study with the least remaining work per priority goes first | 57.7, 59.1 | 1,326, 1,259 |
| `c984098` | 57.6, 59.8 | 1,410, 1,247 |
| That, with one confirmation instead of two at 100 trials | 58.7, 60.4 | 1,306, 1,217 |

**One confirmation was rejected.** At 100 trials it raised the regret plus 0.004 by 13% on real training (80 runs each) and 8% on LCBench (96).
