# Hiding each site in a small roster

## Problem

The default group size was the largest, up to 4, whose whole groups reached K despite dropouts. That gave no groups
below 30 sites, 2 from 38 and 3 from 105. The [leakage benchmark](campaign-leakage.md) had only ever run at 240 sites.
At other sizes it explains 97% of the variance at 3 sites, 96% at 8, 95% at 20, 50% at 50 and 31% at 150. The limit is 33%.

## Measuring a few sites

Eight sites give no stable variance, and a cubic trend on speed would absorb half of it. So the benchmark divides a
population of at least 240 sites into independent rosters, and takes the attacker's prior from the population. The
informed attacker is told the population's true score, so it also learns each roster's mean, which explains 1 / n.
**At 3 sites that is a third, and no remedy with a true mean can be below it.**

- The first version treated a cell's mean as an exact equation. The model's own error then misled the attacker: 8%
  instead of 14% against offsets of small slope. That equation now has an error of 0.005. Default rosters moved by at
  most 1 point.
- The offsets lie in a space of three functions, so we feared that a finer attacker could separate a skew from them.
  One with polynomials of degree 6 (commit ad8c7e2) found no more on default rosters of 8, 20 and 50 sites: 28.6%
  against 28.5% at 20 sites and 20% dropouts. Against offsets of small slope it failed outright, and we did not find why.

## Options

Regret is the final regret over that without a remedy, with one standard error, on 80 paired studies of 500 trials
with 5% dropouts. These are the tuning seeds, on the search of commit 5c8e81c. A scratch version of
`benchmarks/leakage/regret.py` ran them. Differences under 0.2 between two rows mean little.

| Option | Sites | Regret | Duration | Fallbacks | Coverage of the 90% interval |
|---|---|---|---|---|---|
| Groups of 4, nothing else | 8 | 1.58 +- 0.09 | 1.19 | 51% | 0.76 |
| The same, and the search estimates the common error | 8 | 1.49 +- 0.09 | 1.15 | 51% | 0.88 |
| | 20 | 1.14 +- 0.07 | 1.13 | 17% | 0.90 |
| Groups of 4, waiting for any site until 40% of the age is idle | 8 | 1.07 +- 0.07 | 1.47 | 27% | 0.95 |
| | 20 | 1.06 +- 0.07 | 1.39 | 11% | 0.91 |
| Both | 8 | 1.05 +- 0.07 | 1.39 | 27% | 0.97 |
| | 20 | 0.98 +- 0.06 | 1.38 | 11% | 0.88 |
| Both, waiting until 28% | 8 | 1.37 +- 0.08 | 1.26 | 46% | 0.90 |
| | 20 | 0.98 +- 0.07 | 1.22 | 14% | 0.93 |
| **Both, waiting until 40% for slow sites only** | 8 | 1.25 +- 0.07 | 1.30 | 27% | 0.97 |
| | 20 | 1.05 +- 0.08 | 1.32 | 11% | 0.94 |
| Waiting; offsets only from split groups | 8 | 1.25 +- 0.08 | 1.43 | 26% | 0.94 |
| Waiting; offsets that sum to 0 over the roster | 8 | 1.13 +- 0.07 | 1.49 | 27% | 0.96 |
| No groups; offsets on every release | 8 | 1.71 +- 0.11 | 1.07 | 100% | 0.91 |

- Offsets on every release leak the least, 4 to 5% at 3, 8 and 20 sites, and cost no latency. But they double the fresh
  noise, and the interval is 0.31 wide instead of 0.09. At 20 sites, on fresh seeds, the regret is 1.95.
- Most fallbacks were needless: the slowest of 8 sites finishes so long after the others that arrivals looked stalled.
  Waiting is the largest single gain. Waiting only for slow sites keeps the fallback rate and cuts the p99 latency at 8
  sites from 10.5 s to 6.1 s. A site without any recorded arrival counts as slow; a test found the first batch falling back.
- Estimating the common error gains no measurable regret. It makes the interval honest: with 1 of 8 sites down, coverage
  rises from 0.65 to 0.88. With some fallbacks it lowers the estimate's error from 0.028 to 0.021 at 8 sites, and from 0.014
  to 0.010 at 20. Also lowering a fallback's weight in promotions gained nothing (1.37 against 1.27, 0.98 against 1.06).
- Cancelling offsets gain little, because the doubled fresh noise remains. At 20 sites, on fresh seeds, they gave 1.10
  against 1.18. They need lasting pair secrets in the roster. By our reasoning, cancelling the sinusoid also gives the
  attacker two more equations per set of sites; we did not measure that. Offsets from split groups only need rounds that
  mix groups with single sites. We built neither into the protocol.

## Result

Groups of at least 4 at every size. Leakage, in percent, on seeds 10 to 13: the mean, and the worst population of 240.
`remedies --remedies default --study-count 12 --first-seed 10 --seed-count 4 --site-counts ...`

| Sites | Additive | Multiplicative | Logistic | Per trainer | With c colluders | And 20% dropouts | Fallbacks |
|---|---|---|---|---|---|---|---|
| 3 | 30 (38) | 33 (41) | 33 (40) | 35 (37) | | | 8% |
| 8 | 15 (18) | 16 (19) | 16 (20) | 16 (17) | | | 22% |
| 12 | 25 (27) | 26 (28) | 25 (27) | 27 (28) | 29 (30) | 29 (31) | 4% |
| 20 | 25 (27) | 25 (28) | 26 (29) | 28 (31) | 30 (33) | 30 (33) | 10% |
| 24 | 26 (31) | 26 (31) | 26 (31) | 26 (30) | | | 2% |
| 50 | 27 (31) | 27 (32) | 27 (32) | 25 (26) | 28 (29) | 29 (30) | 3% |
| 100 | 25 (29) | 25 (29) | 25 (30) | 24 (26) | 27 (30) | | 0.1% |
| 150 | 22 (28) | 22 (28) | 22 (28) | 22 (24) | | | 0 |
| 240 | 26 (30) | 27 (30) | 27 (30) | 23 (25) | 25 (27) | 30 (33) | 0 |

The colluder columns have the skew per trainer, and the attacker's first version. At 8 sites K needs both groups, so only
their sum is ever released. One real roster of a dozen sites can be far from these means in either direction.

Costs on 100 fresh paired studies, at commit 8b63b16: `regret --site-counts 3,8,12,20,50 --first-seed 100 --seed-count 20`.

| Sites | Regret | Duration | Median `noise_sd`, without and with | Coverage | Latency p50, p99, without; with |
|---|---|---|---|---|---|
| 3 | 1.17 +- 0.05 | 1.02 | 0.082, 0.082 | 0.98 | 3.0, 4.5; 3.0, 5.6 |
| 8 | 0.97 +- 0.06 | 1.30 | 0.031, 0.029 | 0.94 | 1.9, 4.1; 3.0, 6.0 |
| 12 | 1.12 +- 0.07 | 1.27 | 0.024, 0.026 | 0.97 | 2.8, 4.0; 3.9, 11.2 |
| 20 | 1.18 +- 0.07 | 1.19 | 0.013, 0.014 | 0.96 | 2.8, 3.4; 3.1, 13.2 |
| 50 | 1.15 +- 0.08 | 1.23 | 0.0050, 0.0058 | 0.98 | 2.7, 3.2; 3.1, 12.8 |
| 8, one site down (60 studies) | 1.77 +- 0.15 | 0.99 | 0.033, 0.122 | 0.85 | 2.0, 4.9; 2.1, 4.9 |

**The aim of 10% more regret is missed**: the mean is 12%, about as much as smaller cohorts raise the noise. The last row is
the worst cost. Its cause is the doubled fresh noise. A study whose noise is at the floor has budget to spare, and could pay
four times the charge instead. That changes the ledger's rule that a charge is independent of the round, and is not built.

Real processes, without groups and with them at the same time, each on 2 cores of a busy machine:

| Scenario | Seeds | Duration, s | Latency p50, s | p99, s | Fallbacks |
|---|---|---|---|---|---|
| `quickstart`, two commits | 1, 1 | 13, 19; 19, 27 | 0.5, 0.7; 0.7, 0.8 | 0.8, 0.9; 2.2, 2.4 | 2% |
| `twenty_sites` at 0299bbb | 21, 22 | 39, 39; 53, 60 | 2.6, 2.8; 3.6, 3.7 | 3.4, 3.9; 7.3, 6.5 | 11% |
| `twenty_sites` with the later search | 25 | 64; 84 | 2.7; 3.9 | 3.9; 7.9 | 13% |
| `small_cluster` | 1 | 50; 61 | 2.7; 3.5 | 6.0; 7.5 | 9% |

Two runs of the digits tutorial had no fallback. `blindtune plan` forecasts the median `noise_sd` of these runs to three
digits. It used to ignore groups and survivor floors.

Spacing marginal rounds by their bytes alone, and not by the round trip, gave `twenty_sites` 3.3 and 3.5 s, and a p99 of
6.0 s, on seeds 21 and 22. After other changes to the pacing it gave 3.9 and 4.1 s, and 7.7 and 7.9 s, and no change in
virtual time. We dropped it.

## Roster changes

The rule for new groups only forbade isolating a site, so two new sites formed a group of 2, and every replacement raised the
leakage without limit. It now bounds each site's exposure, the diagonal of the projection onto all groups so far. Sites apply
the same test to a roster before they start.

- A bound of 1/3 for every site would be cleaner. But the remains of a group would then need 6 new sites, and a consortium
  with any turnover would soon be on standby. So the mean is bounded at 30%, and a site at 2/3. With c colluders and many
  fallbacks as well, a roster at that bound can exceed 33%.
- Letting standby sites join fallback rounds raises n and K, and so causes fallbacks: by calculation 39% instead of 7% after
  one revocation among 20 sites. They take part only if no group is left, which any revocation among up to 7 sites causes.

## 10% at 240 sites

We added offsets with a smaller slope to every release, so that the fresh noise grows by 1.15 or 1.3 instead of 2. Two seeds,
and the attacker's first version, so these are lower bounds: the slope alone predicts about 21% for the third row.

| Remedy | Multiplicative | Logistic | Cohort | Noise | Bias |
|---|---|---|---|---|---|
| Groups of 4 | 28 | 27 | 178 | 0.0015 | 0 |
| No groups, full offsets | 5 | 8 | 209 | 0.0087 | 0.019 |
| No groups, slope 0.3 | 8; 14 with the final attacker | 9 | 209 | 0.0082 | 0.019 |
| Groups of 2, slope 0.15 | 14 | 9 | 196 | 0.0090 | 0.020 |
| Groups of 2, slope 0.3 | 10 | 9 | 196 | 0.0091 | 0.020 |
| Groups of 3, slope 0.15 | 5 | 6 | 186 | 0.0096 | 0.020 |
| Groups of 4, slope 0.15 | 11 | 7 | 178 | 0.0104 | 0.020 |

"Noise" includes the offsets' differences between trainers. Each remedy uses up the limit of 1.15 on noise before the survivor
floor adds its own, and biases every mean by about 0.02. Its protection also shrinks as the sites' skew grows, which that of
groups does not. We did not measure their regret, and the default stays.
