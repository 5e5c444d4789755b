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
