# Reaching a large study's target sooner

The goal is a median time to the target of 20 s in the reference campaign, where a study gets about 1,100 releases in that time.
[Earlier attempts](search-warp-and-latency.md) changed nothing. **Four changes together now gain 8% in time and 10 to 19% in early regret on held-out problems.**
Real training gains nothing. A fifth change was reverted, and none of the further attempts held.

## Method

    python -m experiments.search_tuning.paced_sweep --problems held-out:synthetic held-out:slow --seeds 320 336 \
        --output-path runs.jsonl --variants current: evolution:refinement.STEP_COUNT=0

It runs the first 30 s of one study of 5,000 trials, 330 open, at the campaign's pace of offers and without the production leader. A run takes 2 s.
`--size 1000 32 --seconds 9999 --seconds-per-epoch 1` runs a study of 1,000 trials until its first confirmation.
An *effect* is 100 times the change of a logarithm, with its standard error, and negative is better. A *factorial* sweep runs each problem and seed
with a random subset of the switches and with its complement; that script was throwaway. `niche_switches.patch` has the switches that are not constants of the source.

The first measurements of these changes were lost. All figures here are new, except where marked.

## The changes

| Change | Why | Commit |
|---|---|---|
| Newton steps refine the best niche's center, on a lower confidence bound | The evolution needs many generations where settings are coupled | 05022505 |
| The first rung chooses a convex warp by likelihood, if its model is precise | Scores that level off near chance look like a narrow peak under the concave warp | 05022505, 83615a4f |
| An initial design of more than 40 trials leaves out the center | A third of 500 points were near duplicates of it | 05022505, 3f12bb99 |
| New trials follow the spent budget to the power 0.85 | The model's first proposals waited for promotions of the initial design | 05022505 |
| A tournament of neighbors adds 1.5 standard deviations | To spread the proposals | 05022505, **reverted** |

**The convex warp was first taken by likelihood alone, and cost 15% in regret on held-out real training** (a figure of the lost runs). It had the higher likelihood there too,
but it compresses the differences among the best scores. The condition on the model's precision was added after that result, so real training is no longer held out for it.

## What each gains

Held-out `synthetic` and `slow`, six problems. The first two columns remove one change from all five, in 96 pairs that share one reference, and so its luck.
The others are factorial sweeps of 120 pairs on other seeds. Signs are those of adding the change.

| Change | Time to target | Regret at 14-20 s | Factorial: time | Factorial: regret | Tuning problems: time | Tuning problems: regret |
|---|---|---|---|---|---|---|
| Newton steps | **-9 +- 3** | **-12 +- 3** | **-5 +- 2** | **-11 +- 3** | +2 +- 3 | -2 +- 4 |
| Convex warp | -3 +- 2 | **-8 +- 2** | -1 +- 2 | -3 +- 3 | +3 +- 3 | **-10 +- 4** |
| Initial design | -3 +- 2 | -4 +- 3 | -2 +- 2 | -4 +- 3 | -1 +- 3 | -3 +- 4 |
| Pace | **-6 +- 2** | **-5 +- 2** | +1 +- 2 | -2 +- 3 | +4 +- 3 | +4 +- 4 |
| Uncertainty in tournaments | +1 +- 2 | -2 +- 2 | +1 +- 2 | +3 +- 3 | +2 +- 3 | -1 +- 4 |

The last change gains nothing anywhere. The initial design and the pace are each within two standard errors over all three samples, and were kept because they
point the right way on held-out problems and cost no CPU time. The lower bound in the Newton steps gives -8 +- 3 at 8-14 s and +11 +- 5 at 20-28 s, on tuning problems.

| All five against none, held out | Pairs | Time to target | Regret: early | Middle | Late | Last | CPU time |
|---|---|---|---|---|---|---|---|
| `synthetic` and `slow`, the first 30 s | 96 | **-8 +- 3** | -10 +- 2 | -19 +- 4 | -14 +- 4 | -11 +- 5 | +8 +- 1 |
| The same, Newton steps alone | 96 | -5 +- 2 | -5 +- 2 | -9 +- 3 | -6 +- 3 | -2 +- 4 | +6 +- 1 |
| LCBench, 1,000 trials | 16 | -10 +- 14 | -23 +- 13 | -17 +- 12 | -19 +- 14 | -27 +- 14 | +13 +- 3 |
| Real training, 1,000 trials | 16 | | +3 +- 8 | -5 +- 9 | +1 +- 9 | -2 +- 10 | +12 +- 2 |

## The reference campaign with real processes

240 sites on 32 otherwise idle virtual cores (AMD EPYC), 0.4.0 and `02f3774d` alternately, on seeds 1180, 1181 and 1182. It compares the releases, not only their searches.

| | Goal | 0.4.0 | `02f3774d` |
|---|---|---|---|
| Violations, abandoned evaluations and stalls | 0 | 0 | 0 |
| Intervals that cover, of 40 | 33 | 39, 39, 37 | 40, 40, 40 |
| Median interval width x 1000 | | 4.3, 4.5, 5.0 | **5.3, 5.0, 5.5** |
| Studies that stay within the target | 36 | 37, 40, 38 | **34**, 40, 39 |
| Median time to the target, s | 20 | 37.8, 30.1, 28.3 | 31.5, 27.4, 25.0 |
| Median study, s | 120 | 202, 159, 167 | 202, 172, 169 |
| True regret x 1000: median; mean | | 2.4, 1.3, 1.1; 7.1, 2.0, 2.9 | 1.8, 1.2, 1.1; 6.3, 2.0, 2.1 |
| Release latency, p99 before the faults, s | 3.5 | 5.4, 5.2, 5.5 | 5.8, 5.4, 4.9 |
| The same in the whole run, s | 5.5 | 6.9, 7.3, 8.0 | 5.9, 6.3, 6.6 |
| The slower leader fault to a release, s | 3 | 3.7, 3.5, 3.6 | 3.5, 3.1, 3.3 |
| Releases a second before the faults | 2,200 | 2,217, 2,432, 2,346 | **2,058, 2,100, 2,178** |
| In the next 20 s | 1,800 | 1,757, 1,907, 1,964 | 2,051, 1,617, 1,864 |
| CPU seconds | | 4,278, 3,687, 3,867 | **4,579, 4,301, 4,333** |
| Seconds that the cores waited for their host | | 14, 10, 9 | 81, 78, 19 |

**The target comes 9 to 17% sooner in each pair, and both time goals are missed.** The release rate is 7 to 14% lower and the CPU time 7 to 17% higher, also in the third pair, where the host took little.
The search's 8% more CPU time is about 20 s of that. The rest was not traced. Three pairs at `d9386c1e`, on seeds 1080 to 1082, gave 24.1, 31.5 and 24.6 s to the target against 24.1, 32.7 and 31.6 s, release rates 0 to 6% lower, and 5% more CPU time.

## What did not hold

**Further constants.** A factorial sweep of 167 pairs on six tuning problems, with errors of 2 for the time and 4 for the regret at 30 s:

| Switch | Time to target | Regret at 30 s |
|---|---|---|
| 20% jumps instead of 50% | -6 | -4 |
| Half the standard deviations in a promotion's gain | -4 | -10 |
| Four Newton steps instead of two (7% more CPU time) | -1 | -14 |
| A gain prior of at most 0.4 instead of 0.6 | +2 | +15 |
| No cost in the promotion index, more focus of the inducing points, more for the best niche, narrower radii, a looser condition for the convex warp, no lead required for a new recommendation, more frequent fits | -2 to +3 | -2 to +6 |

The first three together, with 15% jumps in the first fifth of the trials only, gave **0 +- 2 in time and -1 +- 4 in regret on 144 held-out pairs.** This is the third time that the best switches of a sweep gain nothing on new problems.

**The second rung in the first offer.** If 60% of the first 350 trials trained to the second rung without awaiting their first release, the regret would fall by 20 +- 3 at 8-14 s and 7 +- 5 at 20-28 s,
and the time to the target by 4 +- 3. That is too little for a change of the protocol. `paced_study.py` has it.

**Finding the best basin.** The studies of the reference campaign that never reach the target are mostly those of `FourBasins`: 11 of 24 end in another basin.
In the traces, the best basin then has 2 to 3% of the initial design, and a study starts about ten new niches.

- A hill-valley test (Ursem, 1999) chose the seed that gains least from a step towards any known center. On recorded states its seeds lay in an unknown basin in 90% of the draws, against 58%, and in the best one in 19%, against 11%.
  **In running studies it gained nothing** (+1 +- 11 in the last regret), and with a separation of 0.45 instead of 0.7 it lost 26 +- 20.
- The wrong guess was that the seeds were the limit. A new center follows the surrogate, whose slope far from the releases points to the known optimum, so it leaves its basin before its trials are released.
  A trust region around the seed did not prevent that in six traces. A separate model per niche would be the next attempt.
- In 79 factorial pairs, with errors of 10: fewer trials for old local optima -10, Newton steps for the other centers -11 (8% more CPU time), five new niches -13, wider separations -2, fewer jumps +7, less exploration in jumps +8.

**Real training at 1,000 trials.** In three traces, the 24 to 35 trials that reach the last rung are mostly near duplicates of two or three centers, and that rung's fitted standard deviation is 0.003 to 0.011.
So the model never learns the settings that matter only late, such as the regularization. More exploration did not help. In 28 factorial pairs on the tuning problems, with errors of 9:

| Switch | Last regret |
|---|---|
| Three times the standard deviations in a promotion's gain | +5, and +24 +- 7 early |
| Four times the prior variance at each higher rung | -6 |
| A stronger concave warp (margin 1) | -8 |
| The small studies' promotion index | +11 |
| Wider radii; 15% jumps; the mean in the Newton steps; fewer trials for old optima | +1 to +5 |

A run takes 30 s, so an effect under 15% was out of reach.

**Small studies on real learning curves.** 100 trials with 4 open, on real training and LCBench, before the confirmations. The first four rows are 131 factorial pairs on the tuning problems.

| Switch | Regret in the last third | Last regret |
|---|---|---|
| A stronger concave warp (margin 1) | **-16 +- 5** | -11 +- 6 |
| Three times the prior variance at each higher rung | +6 +- 5 | +1 +- 6 |
| Half the standard deviations in a promotion's gain | +8 +- 5 | +7 +- 6 |
| 5% jumps instead of 20% | -1 +- 5 | +7 +- 6 |
| The stronger warp, **held out**, 96 pairs | -8 +- 4 | **0 +- 6** |

It is known to cost about a third on synthetic objectives, so it was not adopted. The likelihood cannot select it: in one study of each tuning problem, it preferred the present warp on all four networks.

## CPU time

A study of 5,000 trials takes 5.5 s, or 0.9 ms a release. The profile is flat: refits 35%, tournaments 14%, the niches' centers 18%, the result rule 11% and the ranking 9%.
70% of it is deferred work, which a busy worker partly skips. Kernel evaluations and triangular products, already in single precision, are a quarter. Nothing was changed.
