# Small studies

This first attempt adopted no change to the proposals or promotions. Its best candidate, *the patch*,
lowered the regret by about 12% at 100 trials, but its gain at 300 trials was within the noise. A second
attempt adopted it with other changes: see [search-final-trial.md](search-final-trial.md).

The runs also found a fault in the product: **at 300 trials the 90% interval covered only 77%** of the
studies (185 of 239): 119 of 120 on the synthetic problems, and 66 of 119 on LCBench. [The interval](#the-interval)
has the cause and the fix. The other sections' coverage figures predate that fix.

## The problem

At 100 trials the regret is 1.4 to 1.5 times below the best peer's, against a target of 2, and it is worse
than random + ASHA's on LCBench 126025 ([search-peer-comparison.md](search-peer-comparison.md)). Only 32
of 160 recommendations had a last-rung release, and 13 of 239 at 300 trials.

## Causes

On the synthetic problems the recommendation is within 20% of the best trial that ran, so the proposals
limit the regret. On LCBench the best trial that ran has 2 to 3 times less regret than the recommendation,
so the search fails to identify it. Six LCBench studies, inspected trial by trial, suggest why:

- **The last rung's variance is its prior.** With four releases, the fitted standard deviation was 0.03 to
  0.08, while most scores changed by less than 0.05 from the third rung. That variance dominates the
  promotion bound and the recommendation's penalty. One study recommended a completed trial at 0.937 over
  one at 0.963 that it predicted at 0.987.
- **The four last-rung promotions go to uncertain trials**, because the bound is 3 standard deviations.
  Few later decisions can use what those releases show.
- **Good trials arrive late.** Several of the best trials had numbers above 78 and were pruned early, one
  of them with a first-rung score far above those of the promoted trials.
- **The first rung predicts little.** Its correlation with the last was 0 to 0.4, against 0.7 to 0.9 for
  the second rung, and two thirds of the trials have no other release.

## What each change gains

The method is that of [search-surrogate.md](search-surrogate.md): factorial sweeps on the eight tuning
problems, with 100 trials and seeds from 1,000, by throwaway scripts. Figures are changes of the log final
regret in percent; negative is better. Sweeps A, B and C had 402, 756 and 630 runs, and standard errors of
6 to 8, 4 to 5 and 5 to 6. C had B's three best changes on. Among about 50 comparisons, two or three are
expected to exceed two standard errors by chance.

| Change | Effect | In the patch |
|---|---|---|
| Latin hypercube for the proposals before the model starts | A -12, B -10 | Yes |
| The same over 140% or 70% of each range | C +11, -5. The latter is -25 on synthetic problems and +14 on LCBench | |
| From the third rung, a kernel prior of 0.6 times the lower rung's fitted standard deviations | B -11 | Yes, with 0.7 |
| The same with 0.35 instead of 0.6 | C -6, but that sweep's coverage was 78% | |
| Minimum slope of 0.5 instead of 0.1 (more weight for the released mean) | A -4, B -15 | Yes, falling from 0.8 to 0.1 with the releases |
| Promotion bound that falls to the mean as the quota runs out, halved at 20 or 80 promotions left | C -6, -9 | Yes, with 40 |
| Constant promotion bound of 1.5, 1 or 0.3 standard deviations | B -4, A -5, B -7 | |
| Wider prior on the second rung's coefficient (0.7 instead of 0.25) | B -2, C -8 | Yes |
| Narrower priors on all rung coefficients (assume that rungs agree) | A **+16**; +24 on LCBench | |
| Prior mean of the third rung's gain coefficient of 0.05 or 0.6 | B +7, C +6 | |
| Promotion bound from the variance that remains after the release | B +4 | |
| Less quota advance | B -6, C -4; studies take 12 to 14% longer | |
| Quota spent earlier, at all rungs or at the first | A -6, B -1 | |
| Fewer open trials towards the end | A -6, C -9; studies take 16 to 17% longer | |
| Recommendation penalty of 0.3 or 1.7 standard deviations instead of 1 | A +4, B +3. Completed recommendations: -15 and +10 points | |
| Predictions clipped to the score range | B +5 | |
| Proposal bound of 1.5 or 6, or falling to 0.35 during the study | A +6, C +3, B **+16** | |
| A larger share for the best region | A -7, B -2 | |
| Proposing the best center three times as often | B -4, C +2 | |
| Global proposals x 0.3 or x 2; a larger minimum radius | A +5, C +5; A +4, C +4 | |
| Other priors for length scales, trend, nugget and higher rungs' variance; a stronger warp | -2 to +5 | |

Two guesses were wrong: that priors should assume more agreement between the rungs, and that a small study
should explore less in its proposals. Forcing the promotion of the recommended trial was not tried.

## The patch against the product

Paired runs on the tuning problems, with seeds from 2,000 that no sweep used. Regret is the geometric mean
of the true regret plus 0.0005, times 1,000. Each cell has the product first and the patch second.

| Trials | Pairs | Regret | Change, standard error | The same at 50 s | Covered | Recommendation completed | LCBench 126025 | Proposals/s |
|---|---|---|---|---|---|---|---|---|
| 100 | 160 | 41.3, 36.5 | -12, 6 | -17 | 94%, 91% | 20%, 18% | 100, 83 | 170, 168 |
| 300 | 239 | 17.7, 16.1 | -9, 6 | -10 | **77%, 79%** | 5%, 9% | 48, 64 | 216, 216 |
| 5,000 | 24 | 3.8, 3.9 | +1, 19 | -38 | 88%, 92% | 71%, 75% | 17, 17 | 767, 741 |

The 300-trial row was extended after its first 80 pairs gave -7 with a standard error of 10. Two earlier
versions gave -9 and -10 at 100 trials, with standard errors of 9. The parts add up to about -45, so they
overlap, or their selection overstated them.

The rule for adoption was a gain beyond noise at 100 and 300 trials, no loss at 5,000, and a coverage of 85
to 95%. The patch probably gains about 10%, but it does not meet that rule, and 24 pairs cannot exclude a
loss at 5,000. It would raise the ratio to the peers only to about 1.6, and it does not complete more
recommendations. The held-out problems were not run.

## The interval

The fault was not limited to 300 trials: on LCBench, 1,000 trials gave a coverage of 55%. It had three causes.

- **Predictions above the score range.** Where accuracy saturates, the model extrapolates: it predicted
  1.07 with a standard deviation of 0.046 for a true 0.986. Clipping left little or nothing of such an
  interval. Its width was 0 in 24 of 240 LCBench studies of 300 trials.
- **Selection bias.** At 300 trials, the median error was +1.2 and +1.8 posterior standard deviations on two
  LCBench tasks, and within 0.3 of zero on the other six problems.
- **The prior hid both at 100 trials.** The root mean square of the last rung's standardized leave-one-out
  errors was 0.1 to 0.3 there, 0.4 to 0.8 at 300 trials and 0.9 to 1.1 at 1,000. No constant scale fits all.

`search/interval.py` truncates the posterior at the best score, scales its variance by the leave-one-out
errors, adds the nugget and an extrapolation term, and shifts the bounds by 0.4 standard deviations.

Throwaway scripts stored the final state of 200 to 570 studies (tuning problems, seeds 3,000 to 3,029,
concurrency of 8% of the trials within 16 to 400) and compared about 1,700 formulas offline. Coverage in
percent, LCBench first and synthetic second:

| Formula | 100 trials | 300 | 1,000 |
|---|---|---|---|
| Before: scale 0.85, clipped | 84, 98 | 60, 97 | 59, 95 |
| Truncation, scale 0.85 | 89, 98 | 86, 98 | 67, 94 |
| Truncation, scale 1 | 92, 100 | 90, 99 | 81, 97 |
| Truncation, leave-one-out scale with a prior count of 6 | 88, 98 | 81, 91 | 69, 94 |
| Truncation, leave-one-out scale with a prior count of 3, shift | 88, 97 | 82, 86 | 82, 95 |
| The same with the nugget | 90, 98 | 82, 88 | 90, 95 |
| **The same with the extrapolation term** | 91, 99 | 87, 91 | 92, 95 |

Three options were rejected. Shrinking the mean halfway to the best last-rung release cut the synthetic
coverage at 300 trials to 61%, because those extrapolations are accurate. Shifting the estimate with the
bounds raised its median synthetic error by 50% or more at 100 and 5,000 trials. Adding the first rung's
variance doubled the LCBench width at 5,000 trials.

The constants were then frozen and run on seeds from 4,000. Each cell has the previous formula first and the
new one second, on the same studies. Widths are medians, errors are the estimate's mean absolute error, and
both are multiplied by 1,000.

| Problems | Trials | Kind | Studies | Coverage | Width | Error |
|---|---|---|---|---|---|---|
| Tuning | 100 | All | 480 | 95%, 96% | 53.8, 55.3 | 14.3, 12.5 |
| Tuning | 100 | LCBench | 240 | 90%, 96% | 46.5, 50.4 | 21.2, 17.5 |
| Tuning | 100 | Synthetic | 240 | 99%, 97% | 62.5, 58.5 | 7.4, 7.4 |
| Tuning | 300 | All | 480 | 79%, 90% | 15.1, 18.5 | 12.3, 10.2 |
| Tuning | 300 | LCBench | 240 | 63%, 89% | 23.9, 36.8 | 20.9, 16.8 |
| Tuning | 300 | Synthetic | 240 | 95%, 92% | 13.9, 13.9 | 3.6, 3.6 |
| Tuning | 1,000 | All | 240 | 76%, 93% | 8.1, 10.8 | 7.1, 6.1 |
| Tuning | 1,000 | LCBench | 120 | 55%, 90% | 11.0, 16.7 | 12.8, 10.8 |
| Tuning | 1,000 | Synthetic | 120 | 97%, 96% | 7.2, 8.4 | 1.4, 1.4 |
| Tuning | 5,000 | All | 64 | 86%, 92% | 6.1, 7.6 | 2.7, 2.7 |
| Tuning | 5,000 | LCBench | 32 | 78%, 88% | 6.2, 7.7 | 4.3, 4.2 |
| Tuning | 5,000 | Synthetic | 32 | 94%, 97% | 6.0, 7.6 | 1.2, 1.2 |
| Held-out | 100 | All | 90 | 88%, 91% | 50.7, 47.9 | 22.0, 19.4 |
| Held-out | 100 | LCBench | 60 | 82%, 92% | 66.1, 65.9 | 29.3, 25.4 |
| Held-out | 100 | Synthetic | 30 | 100%, 90% | 46.4, 44.7 | 7.4, 7.4 |
| Held-out | 300 | All | 90 | 71%, 81% | 23.4, 30.0 | 17.9, 16.3 |
| Held-out | 300 | LCBench | 60 | 62%, 80% | 31.4, 44.5 | 24.4, 21.9 |
| Held-out | 300 | Synthetic | 30 | 90%, 83% | 14.6, 17.7 | 5.0, 5.0 |

In 26 repeated studies of all four sizes, the configurations, releases, outcomes and the sequence of
recommended trials were bit-identical before and after the change.

**Two results miss the 85 to 95% target:** 96% at 100 trials on the tuning problems (standard error 1), and
81% at 300 trials on the held-out problems (standard error 4). Nothing was retuned after those runs. The
synthetic problems alone give 96 to 97% except at 300 trials. The held-out problems were not run at 1,000
or 5,000 trials, nor was any problem with more privacy noise than the default. Truncation does not help
where scores saturate well below the end of `score_range`.

## Open leads

- At 100 trials the quota allows 100, 34, 12 and 4 evaluations and spends a tenth of the privacy budget.
  Random + ASHA makes 100, 34, 15 and 8. A quota with a surplus for small counts was not tried.
