# A rarely measured group broke a confirmed constraint

**Found by:** a model tester who tried to break the fixes of bugs 160 and 161.

**How it showed:** One group had 14 or 15 times the latency of the others.

- One of 28 sites stopped after the first releases. Two of four studies confirmed `latency_ms <= 28` at a true 34 and 36 ms, beside an interval that reached 39 and 43 ms.
- One of 16 sites, in that slow group, restarted after it had finished a confirmation. `latency_ms <= 40` was confirmed with a probability above 99% at a true 48 ms.
- After a repeat had measured 46 ms at all sites, the estimate was 24 ms, and the result was confirmed.

**Causes:** A single release of the search made a group count as seen. Its offset then had the usual prior, which shrinks a large difference to a small one.
Also, the scatter between releases with and without that group was taken for the seeds' effect, which then explained the confirmation at all sites.

**Fix:** A confirmed result must meet its constraints with the worst values at the sites that its confirmations lack, to the extent that the search lacks them too. Otherwise an offline site makes it provisional,
and up to 48 sites a dropout causes a repeat. The regression that measures the scatter can use three principal components of the cohorts.

**Options,** on 160 new studies of the benchmark's mixture that have a constraint:

| Rule | Wrong and confirmed | Provisional | Mean regret | Epochs |
|---|---|---|---|---|
| Before | 2 | 70 | 0.030 | 334 |
| The winner is the best trial with that margin | 5 | 73 | 0.031 | 332 |
| **The margin decides only the status** | 2 | 82 | 0.030 | 336 |

The second rule confirmed settings far below the best feasible ones. The mixture's groups differ by at most a factor of 3, so it shows the cost and not the bug. Its 16 studies without a fault all stay confirmed.
In a scripted case with the dropout and a violation of 15%, wrong confirmations fell from 66 of 160 to none.

**Wrong guesses:** That a wider Gaussian prior for the group suffices: its 90% quantile stays below the worst value. That the repeats without the group outvoted the one with it: a further error for them changed almost nothing.
That the margin may shrink in proportion to the search's releases with the group: at 4 of 10, a real study still confirmed 34 ms. It now applies in full up to half of them.

[Later fixes](constraint-of-an-extreme-group.md) cover larger consortia, and the forecasts.

**Tests:** `tests/search/test_unmeasured_sites.py`.
