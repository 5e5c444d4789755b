# The budget planner

## Problem

Users give a budget, not a sigma. The planner must choose each rung's noise so that the study ends
within its share, on sites whose record counts and budgets differ by large factors.

## Division among rungs

A rung's part is proportional to its evaluation count to a power. At 1 every rung has the same noise,
and at 0 the same part. `uv run python -m benchmarks.budget_regret --exponents 0.5 1 0` runs the
production search on five objectives, with 1,000 trials and the consortium's budget per trial. Cells
are the geometric mean regret over that of exponent 0.5 on the same seeds, with one standard error.

| Records | Studies | Exponent | Final regret | Mean regret in the second half |
|---|---|---|---|---|
| 500 | 30 | 1 | 1.30 +- 0.11 | 1.10 +- 0.06 |
| 500 | 30 | 0 | 0.98 +- 0.10 | 1.09 +- 0.07 |
| 2,000 | 40 | 1 | 0.93 +- 0.07 | 0.96 +- 0.06 |
| 2,000 | 40 | 0.25 | 0.93 +- 0.08 | 0.89 +- 0.05 |

The optimum is flat. Where noise is high (500 records), equal noise on all rungs is worse by 30%. At
2,000 records both alternatives beat 0.5 by one or two standard errors, in opposite directions, which
suggests chance. We kept 0.5; 0.25 may be as good or better, and these runs cannot tell.

The search was the first version of the production one (commits 43a7b06 and b3a0991). A rung whose part
would take it below the sites' noise floor passes the surplus to the other rungs.

## Division among studies

Each study has a `budget_fraction`, the coordinator refuses a sum above 1, and the promotion quota bounds
the evaluations. Noise per evaluation is equal when shares follow trial counts, which is what scenarios
do. We did not measure other divisions.

## Unequal sites

Sigma is common to a cohort, so one site's capacity sets it. These options were compared by calculation.

| Plan for | Result |
|---|---|
| The K-th best site | A site with 200 records among sites with 5,000 pays 625 times as much, and is gone after 0.2% of the campaign. It takes its group with it. |
| The poorest site (the first version) | Keeps everyone, but one site at epsilon 0.1 among sites at 3 multiplies everyone's noise by 24. |
| The poorest that is not an outlier (chosen) | Keeps the first of these sites, and disregards the second. |

Those two sites need nearly the same noise, 25 and 24 times the others', so no threshold on noise alone
separates them. A small hospital cannot choose its size, and its patients belong in the result. So an
outlier needs over 4 times the reference noise, after up to a factor of 8 is excused for having fewer
records. The reference site is halfway between the K-th best and the worst, so enough sites always remain.
The factors 4 and 8 are judgement, not measurement.

Keeping small sites is expensive: with 200 to 5,000 records, first-rung noise is 0.033, ten times that of
2,000 records each. `record_cap` of 500, 1,000 and 2,000 lowers it to 0.015, 0.009 and 0.006 and keeps
every site. It is off by default because it changes the objective to a weighted mean.

## Replacement trials: a wrong guess

We first reserved 5% of a share for trials that replace abandoned ones, and derived the limit on trials
from the planned noise. At the noise floor that ignored nearly all of the share: the quickstart needs 1% of
its budget, yet an outage could end a study as `budget_exhausted`. Now the plan covers a tenth of the
trials or two outages of all open trials, and all capacity left over pays for more. That adds 3% to the
first rung's noise in the consortium scenario (0.547 to 0.563). Evaluations abandoned at higher rungs are
not counted against the share; only the sites' own ledgers bound those.

## A decline that refunds can undo

A site charges an evaluation when it accepts it, and frees the charge if no plan uses it. The leader took every decline for lack
of budget as final for the study. So a study ended as `budget_exhausted` while a cancelled one's charges were still held.

| Option | Outcome |
|---|---|
| The site announces refunds | The study ends before the message arrives |
| The decline covers only that evaluation | The leader would open and abandon trials every round trip, promoted ones included |
| A second reason, if refunds could pay for the evaluation | Chosen. It stops admission but ends no study, and expires once the evaluations that were open have closed. |

The first two were rejected on paper. Waiting trials hold charges for as long as no decision comes, which could have kept that
reason alive for ever. A site never contributes to a waiting evaluation, so it now frees the charge then.

## Reported metrics at the noise floor

Their noise was the last rung's times the ratio of sensitivities, even where the floor and not the budget had set it. A study of
30 trials used 3% of its share and reported a sensitivity with a standard deviation of 0.24. They now get a tenth of the unspent share.
