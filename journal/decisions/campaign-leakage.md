# Hiding each site across a campaign

## Problem

P1 protects one release. In a prototype, regressing a campaign's 296,000 totals on cohort membership
recovered each site's mean score with correlation 0.94, or 88% of the variance. The limit is 33%, the
aim 10%, at a regret cost of at most 10%. A released mean should also stay an unbiased estimate of
its cohort's mean, with a correct `noise_sd`.

This entry is about 240 sites. [Small rosters](small-rosters.md) covers the other sizes, and later changes to the attacker.

## The benchmark

`OMP_NUM_THREADS=1 uv run python -m benchmarks.leakage remedies`, with the options named below.

A synthetic campaign has 240 sites, K = 160, 296,000 releases, 5% dropouts, 5% diverged trials and the
noise of epsilon 3 on 2,000 records. Site skew has a standard deviation of 0.05, and a third of its
variance follows speed. It is additive, multiplicative, additive on the logit scale, or additive and
different for each of four trainers.

The attacker fits one effect per site in each score interval, for diverged trials, and separately for
fallback releases. It knows the effects' covariance and their trend with speed. By default it is also
told every evaluation's true score, which is what unlimited near-identical trials would give it. Cells
show the variance explained beyond speed: the mean of three seeds, and the worst.

A weaker attacker that must predict the scores from the releases (`--no-informed`, additive, two seeds)
explains 50% without a remedy and 20% with groups of 4. So extra noise would matter against it, but
we did not count on that.

## Regular rounds

"Noise" is the standard deviation of a released mean around its cohort's true mean, and "bias" is the
absolute mean of that error over the campaign.

| Remedy | Additive | Multiplicative | Logistic | Per trainer | Cohort | Fallbacks | Noise | Bias |
|---|---|---|---|---|---|---|---|---|
| None | 95 (98) | 95 (98) | 95 (98) | 93 (94) | 209 | | 0.0023 | 0 |
| Private baseline, not on diverged scores | 1 (2) | 70 (73) | 47 (53) | 68 (69) | 209 | | 0.0024 | 0.0058 |
| The same on diverged scores too | 71 (73) | 80 (83) | 77 (79) | 80 (81) | 209 | | 0.0024 | 0.0058 |
| Persistent offset of 0.15, not on diverged scores | 5 (7) | 70 (73) | 46 (57) | 69 (70) | 209 | | 0.0035 | 0.0098 |
| The same on diverged scores too | 71 (74) | 81 (84) | 76 (79) | 80 (81) | 209 | | 0.0035 | 0.0098 |
| Groups of 3 | 28 (31) | 28 (31) | 28 (31) | 32 (35) | 185 | 0 | 0.0026 | 0 |
| **Groups of 4** | 22 (25) | 22 (25) | 22 (25) | 23 (27) | 176 | 0 | 0.0027 | 0 |
| Groups of 5 | 22 (23) | 21 (23) | 22 (23) | 20 (24) | 172 | 0.02% | 0.0028 | 0 |
| Groups of 3 and baseline | 2 (3) | 26 (28) | 23 (25) | 23 (24) | 185 | 0 | 0.0030 | 0.0077 |
| Groups of 3 and offset of 0.07 | 5 (9) | 26 (28) | 23 (25) | 24 (25) | 185 | 0 | 0.0032 | 0.0046 |

- Baselines and offsets look perfect on the additive skew that the prototype used, and fail on every
  other. The attacker learns the slope of a site's effect against the score, which a constant does not
  hide. The baseline here is idealized: known to 0.005, and free of budget. One baseline per trainer
  would fix the last column only. Its "bias" is partly a benefit, as it restores the missing slow sites.
- Groups leak 1 / size whatever the skew, a little less where slow groups are never in a cohort. Our
  first choice, 3, therefore sits on the limit. Over eight seeds it gave 29 (36), against 23 (31) for 4
  and 21 (26) for 5.
- If the roster does not know the speeds (`--no-known-speeds`, four seeds), sizes 3, 4 and 5 give
  32 (39), 25 (27) and 22 (29), and close 5%, 15% and 26% later than when 90% of the sites are ready.
- The aim of 10% is missed. It takes groups of 10, which need a low K: at K = 60 they give 9 (10), with
  cohorts of 134 and noise of 0.0039. Groups of 2 give 45 (51).

We chose groups of 4. Their cost is the regret of the production search over that without groups, on
paired studies of 1,000 trials, with one standard error
(`uv run python -m benchmarks.budget_regret --group-sizes 1 4 --seed-count 24`).

| Commit | Pairs | Final regret | Mean regret in the second half | Duration |
|---|---|---|---|---|
| 43a7b06, a fixed dropout margin | 80 | 1.05 +- 0.07 | 0.99 +- 0.05 | 1.01 |
| b3a0991, the leader's margin and retries | 120 | 1.14 +- 0.06 | 1.07 +- 0.04 | 1.00 |
| 322a65a, the final surrogate | 120 | 0.92 +- 0.05 | 0.93 +- 0.04 | 1.10 |

With the first search the limit of 10% was not shown to hold: the more faithful run exceeded it by less
than one standard error. With the final search it holds, and the groups cost 10% more time instead. We
did not measure it at 5,000 trials.

## Fallback rounds

P4 needs releases that split groups. At 20% dropouts (`--dropout-probability 0.2`), 82% of all releases
do, so the defence cannot rely on their being rare. A lying coordinator can also request them at will.

| With groups of 4, in fallback rounds | Additive | Multiplicative | Logistic | Per trainer | Noise | Bias |
|---|---|---|---|---|---|---|
| Nothing | 100 (100) | 100 (100) | 100 (100) | 99 (99) | 0.0025 | 0 |
| 4 times the fresh noise | 95 (96) | 93 (95) | 95 (97) | 83 (83) | 0.0086 | 0 |
| Constant offset of 0.25, from members of split groups | 95 (96) | 94 (95) | 96 (96) | 86 (88) | 0.0084 | 0.0039 |
| Constant offset of 0.25, from every member | 24 (28) | 90 (92) | 78 (81) | 80 (83) | 0.0089 | 0.0118 |
| Secret function, trainer level 0.12 | 24 (29) | 26 (30) | 26 (31) | 31 (36) | 0.0098 | 0.0041 |
| **Secret function, trainer level 0.16** | 26 (28) | 27 (30) | 26 (31) | 28 (34) | 0.0108 | 0.0042 |

- Fresh noise averages out. A cap on the number of fallbacks would break P4.
- The first candidate was the third row. It fails because a site can drop out after the plan: its group
  was whole when the others submitted, so they added nothing. Those events alone reveal every site.
- A constant from every member fails on the slope, as above. So the offset must depend on the score.
  It is a level plus a sinusoid with secret amplitude and phase, which gives level, slope and curvature
  the same variance at every score. Then one `noise_sd` is right for all releases. A diverged score
  takes an independent offset of that variance: omitting it would overstate `noise_sd`.
- The function's slope, up to 1, doubles a record's influence. Doubling sigma pays for that, so the
  ledger's charge does not depend on the kind of round.
- One function for all trainers would reveal the differences between trainers. One per study could be
  averaged away by cloning a study. Hence a shared part and a part per trainer, whose names the site's
  policy fixes. For the same kind of reason a study's score range must equal the policy's: a very wide
  range would make every score a known constant, and expose the function.
- We rejected, without measuring it, a random walk that starts at 0 for the worst score. It needs no
  special case for divergence, but is near 0 for poor trials, which would then reveal an additive skew.

The cost falls on fallback releases only: `noise_sd` is about 0.02. Most of that error is common to a
campaign's fallback releases. It is zero on average over the sites' secrets, but not over one campaign.
That cannot be avoided, since errors that average out for a researcher also do so for the attacker.

With 70 sites down for nine tenths of the campaign (`--down-count 70`, multiplicative, two seeds), the
function lowers the leakage from 84 (86) to 20 (22). With exactly K left and no dropouts, the cohort never
varies, and the figure is 5 with or without it.

## Cohorts that differ by one site

The error of the difference is sqrt(2) times a total's noise: 0.68 of the range in the 170-site campaign
without offsets, and 3.2 with them. Regular releases with groups have no such pairs. At the noise floor of
0.2, in a real run of `scenarios/small_cluster.toml` (24 sites, no groups), 27,677 pairs gave 0.32, against
the required 0.25.

## Real campaigns

`uv run python -m benchmarks.leakage simulation SCENARIO OUTPUT_DIRECTORY` attacks the results of
`blindtune simulate`. That small run had 2,670 releases, and only their noise protected the sites: the
informed attacker explained 28%, and the other one nothing. A longer campaign without groups leaks more.

One full run of `scenarios/consortium.toml` (seed 1, on an overloaded machine) had 295,681 releases, 0.33%
of them fallbacks, and a mean cohort of 189.

| Measurement | Result |
|---|---|
| Explained beyond speed, told the true scores | 24.2% of campaign means, 23.6% of means per objective |
| The same from the releases alone | 15.9% and 15.6% |
| Error over `noise_sd`, regular releases | Mean 0.000, standard deviation 1.001 |
| The same for fallback releases | Mean 0.030, standard deviation 0.841 |
| Pairs of cohorts one site apart | None |
| Noise over a trusted party's, regular releases | Median 1.163, 90th percentile 1.208 |

The last row misses its limit of 1.15. The survivor floor was K in 72% of regular releases: the leader
allowed for 28 or more lost sites, where the limit needs 20 or fewer at the median cohort of 188. We took
that run's planned noise from its own releases, because it predates a change of the planner.
