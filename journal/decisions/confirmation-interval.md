# The result's interval

## Problem

At `cf0e848` the interval came from the surrogate, with six stacked corrections. It held the true score in 14 to 19 of
40 studies, because the releases behind it had also selected the winner, and lacked the slow sites.

Confirmations are fresh releases, so the search's selection no longer matters. Three errors remain: the privacy noise,
the choice among the confirmed candidates, and the groups that a release lacks.

## Selection among candidates

Coverage in percent, and width in standard deviations, of a 90% interval around the largest of k unit normal draws.
Spacing is the distance between adjacent true means. 200,000 repeats.

| k | Spacing | Unadjusted | Bonferroni | Fuentes, Casella and Wells |
|---|---|---|---|---|
| 2 | 0, 1 or 3 | 90.0, 3.29 | 95.0, 3.92 | 90.0, 3.29 |
| 4 | 0 | 81.4, 3.29 | 95.1, 4.48 | 90.0, 3.39 |
| 4 | 1 | 87.7 | 96.4 | 92.5 |
| 4 | 3 | 90.0 | 97.5 | 90.4 |
| 8 | 0 | 66.2, 3.29 | 95.1, 5.00 | 90.0, 3.58 |
| 8 | 1 | 87.8 | 98.1 | 95.2 |
| 8 | 3 | 90.0 | 98.8 | 90.8 |

The last is used. It moves the interval towards worse scores, is 3% wider at k = 4, and has no constant but the
coverage. Its guarantee assumes equal variances and a choice by the draws plus constants. Candidates that lack different
groups, the widening of a prior that does not fit, and the gain, whose contrasts share the baseline's error, meet that
only approximately.

The first plan was the hybrid conditional interval of Andrews, Kitagawa and McCloskey, which is exact under any linear
choice. It was not built: when the two best candidates nearly tie, which is the usual case here, its equations give a
narrow interval almost 3 standard deviations below the released score.

## Choosing the winner

At 12 sites a release's noise is 0.02, more than finalists differ, so the winner has the best posterior mean under the
search's prior. A prior can be confidently wrong, as at a cliff that only slow sites have. Its variance therefore grows
by what it fails to explain of the confirmations (the method of moments). The baseline is compared without the prior, so
that a recommended configuration never has a negative estimated gain.

## Missing sites

Each release is corrected by the model's effects of the groups that it lacks, and their variance joins the noise. Repeats
of one configuration are pooled by generalized least squares: two that lack the same group share its error.

A site that is in no release of the study has no model. The interval allows for any score of its, and the estimate
describes the other sites. Applying that to every site that the winner's confirmation lacks was rejected: 5% dropouts
remove about a seventh of the groups of four, which would add 0.14 to every width.

## The variance of the missing groups

The interval covered 86% of held-out studies, but 71 to 79% where slow sites diverge. A 5% dropout rate removes a seventh
of the groups from a confirmation. On the tuning objectives the model's standard deviation of a group matched its error
wherever no site diverged (0.010 to 0.04), and was 2 to 5 times too small elsewhere (0.016 against 0.084). A constant factor
cannot serve both, so the evidence has to come from the candidate.

Method: each finished study's model was refitted, and its confirmations' dropouts and noise were drawn again 150 times. Cells
are coverage in percent. Study set A has 165 studies of 30 to 5,000 trials at 12 to 240 sites. Set B has 94 of 30 and 300
trials at 71 and 240 sites, under the later model with one process per rung.

| Variance of a group | A, all | A, `SlowCliffBowl` | B, all | B, `SlowCliffBowl` | B, median width x 1000 |
|---|---|---|---|---|---|
| The model's | 87 | 79 | 83 | 63 | 12.9 |
| Plus the square of its offset | 89 | 83 | 86 | 68 | 13.5 |
| Plus only the shortfall | 91 | 89 | | | |
| Plus the offset, and the shortfall beyond the forecast's variance | | | 88 | 78 | 14.1 |
| **Plus the offset and the whole shortfall** | 93 | 91 | 90 | 84 | 14.6 |
| The same, with the model's deviation times 1.5 | | | 93 | 87 | 15.2 |

The shortfall d is the forecast minus the confirmation. If it comes from groups at depth h below the others, their variance
is d h. The depth is at most the distance to the worst score, and at most d times the number of groups. The chosen row has no
constant. On the first 145 studies of set A, doubling the model's deviation instead gave 93 and 87, at 1.3 times the width of the offset's row.

Not built:

- **Asking a silent site again.** The simulated site never reports that evaluation, so this needs a kinder fault model.
  Round dropouts would still remove 1.6 groups at 240 sites.
- **Repeats with other missing groups.** Two halve the variance and give one degree of freedom to estimate it. They cost a
  quarter of a 30-trial study's epochs, and with scarce slots another whole training at the slowest site.

**A flaw in the earlier measurement.** One seed gave every objective the same dropouts and noise, so a cell of 60 studies had
about 10 independent draws. That explains part of the scatter between cells. The seed now depends on the problem.

## An unconfirmed result

310 snapshots of tuning studies, at a third of the search and at its end:

| Interval | Coverage | Worst objective | At 5,000 trials | Median width |
|---|---|---|---|---|
| The model's | 87 | 75 | 60 | 0.09 |
| At least as wide as one release's noise | 88 | 79 | 65 | 0.09 |
| **The model's, and any score at the sites that never ran the trial** | 97 | 94 | 100 | 0.17 |

The last is conservative on purpose: those sites are the slow ones, and nothing has measured them at these settings. In
`scenarios/faults/budget_exhaustion.toml`, on real processes, 38 of 40 intervals now hold the true score, against 30. It does not
cover a run that diverges at all sites only after the rungs that it has reached: one of the two misses was 0.51 against 0.20.

## A contradicted result

A held-out study recommended 0.71 although a release at 9 epochs was 0.96. A trial whose own release beats the result's interval
is now confirmed too. The model has no say in that choice, since it has just been wrong.

The benchmark's studies have spent `max_epochs` by then, so the trial can only be recommended unconfirmed. With no required lead,
that happened in 5 of 40 LCBench studies and gained 0.003 on average, because scores there fall after 3 epochs. With a lead of
0.05 it happened in 2 of 96 synthetic studies, whose only confirmation had diverged: their errors fell from 0.68 to 0.23 and from 0.60 to 0.25.

Replacing one of two finalists by the trial with the best complete release did not help: on `SlowCliffBowl`, regret x 1000 was 24.6
or 28.0, against 23.9.

## When confirmations start

Regret x 1000 of the finalists that the search would choose once it has opened a share of its epochs, and that time in seconds.
The standard errors of the differences are 7 to 14%.

| Studies | 60% | 75% | 90% | The last step | Only last rungs open | End |
|---|---|---|---|---|---|---|
| 300 trials, slow sites (32) | 14.8 at 587 | 11.6 at 772 | 10.0 at 953 | 9.3 at 1,044 | 9.5 at 1,522 | 4,202 |
| 300 trials, synthetic (16) | 22.5 at 451 | 16.6 at 590 | 15.1 at 725 | 16.0 at 785 | 12.9 at 932 | 1,821 |
| 5,000 trials, slow sites (8) | 5.5 at 78 | 4.3 at 100 | 4.5 at 121 | 3.9 at 132 | 4.0 at 191 | 422 |
| 5,000 trials, synthetic (12) | 9.1 at 67 | 8.4 at 85 | 7.8 at 103 | 6.8 at 112 | 6.7 at 130 | 220 |

Waiting for the last steps' releases buys nothing, so confirmations start once no step is available and at most 15% of the epochs are
unreleased. With 25%, 48 paired studies of 300 trials took 0.90 +- 0.01 of the time at 1.03 +- 0.05 of the regret. Any earlier start is the same
as a smaller study: later trials can no longer win, and running them beside the confirmations would only make the slots look useful.

The rest of the tail is one whole training at the slowest site, after the choice. In the consortium that is 27 epochs x 3.4 x a
configuration's cost of up to 1.5, or up to 140 s. Only a result without that site could be sooner.

## Held-out coverage

`python -m benchmarks.search coverage --split held-out --seed-offset 30`, at "Record the failover run with short deadlines", with 5%
dropouts. It had 8 seeds at 30 trials, 2 at 300, and 2 to 4 at 5,000, where the run was stopped at a fixed time. Studies of 5,000 trials ran only
with unlimited slots: with two, one had not ended after 7 minutes of CPU time. The interval covered **92% of 416** studies.

| Trials | 12 sites | 71 sites | 240 sites | All |
|---|---|---|---|---|
| 30 | 91% of 96, width 0.057 | 93% of 96, 0.016 | 93% of 96, 0.008 | 92% |
| 300 | 79% of 24, 0.057 | 100% of 24, 0.015 | 88% of 24, 0.007 | 89% |
| 5,000 | 83% of 12, 0.071 | 100% of 20, 0.020 | 96% of 24, 0.007 | 95% |

By objective, of 68 to 70 studies each: `SlowCliffRidge` 84% (median width 0.043), `FastSiteBias` 90%, `RuggedFunnel` 93%,
`SlowRegionFunnel` and `SlowStepFunnel` 94%, `OutlierBasins` 96%. `SlowCliffRidge` had 40 of 48 at 30 trials, 9 of 12 at 300 and 10 of 10 at 5,000.

Nine sites that score 0.9 and three slow ones that score 0.6 give 0.824 +- 0.003 in 30 studies of 30 trials, each with every site. With 5%
dropouts they give 0.819 +- 0.004, and 27 of 30 intervals hold the true 0.825.

## Revision: pooled finalists, and sites that are absent together

The sections above describe `d339344`. This one replaces its selection interval and its independent groups.

**Problem.** An independent run of the 40-study campaign with faults covered 29 of 40, and every miss was too good. Three further
runs of the same commit (seeds 1, 9001 and 9102) covered 36, 37 and 39, so that run was not reproduced. Their logs, compared with
every site's true score, show two faults. In units of 0.001:

| Seed | Winner's privacy noise, mean | Its cohort's error, mean | Error of the estimate, mean | Median width |
|---|---|---|---|---|
| 1 | +1.05 | +0.69 | +1.68 | 6.6 |
| 9001 | +1.61 | +0.39 | +2.20 | 6.8 |
| 9102 | +1.14 | +0.50 | +1.76 | 6.3 |

1. The four finalists of a large study are tied, so the winner's release is a standard deviation too good. For tied candidates the interval
   of Fuentes, Casella and Wells puts all of its 10% on that side, so any further bias has no margin.
2. The missing groups counted as independent. In these runs a random 6% of the sites were missing. When the confirmations of seed 1 are drawn again
   without the slowest 5% of the sites, as after missed deadlines, the coverage is **65%**, with a bias of +3.8. That fits the report, but its logs were not available.

The first guess was a wrong `noise_sd`. The standard scores of the 480 confirmations had deviations of 0.92 to 1.03 per run.

**Method.** Two of those runs, and 508 virtual-time studies of 30 to 5,000 trials at 12 to 240 sites. Each study's dropouts and noise were
drawn again 200 times. Cells are coverage in percent, and median width x 1000.

| Interval | Seed 1 | Seed 9001 | Real training, 5,000 trials | Slow cliffs, 300 | Seed 1 without the slowest 5% |
|---|---|---|---|---|---|
| `d339344` | 92.0, 7.0 | 93.8, 6.0 | 95.6, 11.4 | 90.0, 51 | 65.1, 7.3 |
| Plus the square of the correction | 94.9, 7.9 | 96.0, 6.5 | 97.2, 12.1 | 93.7, 57 | 75.9, 8.2 |
| Plus a third of the variance along participation | 95.1, 7.7 | 95.6, 6.3 | 96.9, 12.3 | 92.6, 55 | 93.2, 11.1 |
| Pooled finalists alone | 91.9, 5.6 | 93.8, 4.7 | 94.8, 10.1 | 91.3, 47 | 52.1, 5.9 |
| Pooled, plus a third along participation | 94.6, 5.9 | 95.2, 4.9 | 95.8, 11.0 | 93.4, 50 | 91.0, 9.9 |
| **Pooled, with a third moved to participation** | 92.6, 5.4 | 93.4, 4.7 | 93.7, 9.7 | 92.3, 45 | 88.9, 9.6 |

Pooling lowers the bias from 1.6 to 1.1. With the model's own standard deviations as the prior it hardly pooled, and covered 89.5% of seed 9001: they are
about five times the finalists' real differences. So they give only ratios, and the scale has a prior of its own. With exact variances and an uninformative
model, the worst coverage over 12 patterns of true scores, always one candidate ahead of three tied ones, was:

| Density of the scale s | From 0.25 standard errors | From 0.5 | From 1 |
|---|---|---|---|
| 1 / s | 70 | 76 | 81 |
| 1 / sqrt(s) | 78 | **80** | 83 |
| Uniform | 83 | 85 | 86 |

A uniform prior hardly lets the model decide between two noisy finalists, and lost 5% more in the choice. The earlier interval had 90% in every pattern,
so this trades a guarantee under exact variances for less bias and width.

The shortfall term stays: without it, slow cliffs at 30 trials fall from 87 to 69%. **Still open:** if the slowest sites diverge *and* miss the only
confirmation of a 30-trial study, the coverage is 45% (36% before). The result names those sites. Where slow sites differ by a known offset, it is 97%.

**Split members.** Their weight of 0.1 in a confirmation gave them 1% of the cohort. Each paid 0.33% of its exposure budget per confirmation, and the pacing raised
the mean noise from 1.2 to 1.8. They now get the lowest weight.

**Check.** The three runs' own releases, replayed, cover 36, 40 and 35, at widths of 5.0, 5.6 and 4.7 and biases of 0.9, 1.2 and 1.1. Only the last
was not used above. 468 new virtual-time studies, with seeds from 200, cover 94%. A campaign on real processes with seed 9203 covers 37, at a width of 4.3.

## Repeats

`study confirm --repeats N` gives n = N + 1 releases with a known error variance v and an unknown variance between seeds. Coverage in percent, and median
width relative to one release's interval, in 40,000 draws:

| n | Seed deviation / sqrt(v) | Student's t on max(s², v) | **Normal on v, t on the excess of s²** |
|---|---|---|---|
| 2 | 0, 2 | 100, 2.71; 100, 4.10 | 93, 0.71; 83, 3.15 |
| 3 | 0, 2 | 100, 1.02; 94, 1.91 | 93, 0.58; 86, 1.71 |
| 5 | 0, 2 | 97, 0.58; 91, 1.20 | 93, 0.45; 88, 1.14 |
| 9 | 0, 2 | 95, 0.38; 90, 0.81 | 92, 0.33; 89, 0.79 |

So N is at least 2. Keeping a first confirmation that was the best of four costs at most 2 points from n = 3 on, so it is kept.
