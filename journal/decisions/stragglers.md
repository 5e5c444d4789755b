# Stragglers: when an evaluation closes, and what to do about the missing sites

**Decision.** An evaluation closes when 88% of the sites that will report are ready, on every rung.
The surrogate regresses the remaining bias out. Sites train in FIFO order.

**Result against the target** (regret within 10% of wait-for-all, in at most half of its time): the
time is met, with 168 s against 923 s. **The regret is missed**: it is 1.54 times wait-for-all's, and
[the gap is real](#the-gap-is-real). A stratified quorum with the same correction has 1.10 times, but its
decision latency is 6.5 s at p99, against a limit of 4 s. We chose the latency. No rule that we built
meets both.

## The problem

Slow hospitals hold different data. A cohort that lacks them has a biased mean, and if they prefer
other settings, a displaced optimum. The first runs of the benchmark showed last-rung means off by up
to 0.009, where the privacy noise is 0.0013. Waiting for everyone is no remedy: about 3% of the sites
silently never report, so every evaluation would run to its deadline.

## Method

    uv run python -m benchmarks.search.stragglers rules low-k costly dropouts margins slots
    uv run python -m benchmarks.search.stragglers target --seed-count 20

Virtual time (see [search-peer-comparison.md](search-peer-comparison.md)), with the search of commit
`7e67c9b`: 240 sites, K = 160, groups of 4, 5,000 trials, on `FastSiteBias`, where the fastest quarter
prefers other settings. Cells are medians (minimum-maximum) over 5 seeds from 100 unless stated. The
quorum and the correction were designed on this objective with seeds 0 to 5. The benchmark only
approximates the leader: it retries a short cohort alone, where the leader aborts its whole round, and
its latencies have no queueing. Commit `ad9dd21` later narrowed the interval by 15%, so *Covered* is
optimistic here.

| Rule | Closes when |
|---|---|
| `wait-for-all` | every connected site is ready, or else at the deadline |
| `wait-for-reporters` | every site that will ever report is ready. An oracle: no leader can know that |
| `first-k` | whole groups reach K and the dropout margin |
| `plain-90`, `plain-87` | that percentage of the assumed 97% that report is ready |
| `stratified-90-70` | 90% (93% at the last rung), and 70% of each speed quartile. The baseline's rule |
| `stratified-when-short` | as `production`, but also 70% of the slowest quartile in the first 6 s |
| `production` | 88% of the reporters, whose number is estimated from the faster half of the sites |

| Correction | What it does |
|---|---|
| `weights` | Sites scale their scores so that the cohort's weighted mean slowness is 0 |
| `regression` | The leader logs each cohort's mean slowness. It varies at random between releases, so the surrogate can estimate its effect, linear in the settings, and predict at slowness 0 |

## Rules and corrections

| Variant | Regret x 1000 | Geometric mean | Seconds to 0.005 | Seconds | Latency p50, p99 | Cohort | Absolute bias x 1000 | Covered | Abandoned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wait-for-all, none | 0.5 (0.2-1.9) | 0.62 | 186 | 905 (887-912) | 19.8, 196.2 | 207 | 0.1 | 5/5 | 0 |
| wait-for-reporters, none | 0.6 (0.2-2.0) | 0.54 | 54 | 232 (219-263) | 4.4, 24.6 | 207 | 0.2 | 5/5 | 0 |
| first-k, none | 4.1 (2.8-4.7) | 3.86 | 61 | 163 (147-179) | 2.9, 3.9 | 185 | 11.0 | 1/5 | 0 |
| plain-90, none | 2.4 (1.5-4.1) | 2.33 | 54 | 170 (150-179) | 3.0, 4.0 | 187 | 9.3 | 1/5 | 0 |
| stratified-90-70, none | 1.8 (1.6-2.9) | 1.99 | 55 | 178 (153-194) | 3.1, 6.4 | 191 | 6.4 | 1/5 | 0 |
| production, none | 3.1 (1.6-4.6) | 2.99 | 103 | 165 (148-181) | 2.9, 3.9 | 185 | 9.5 | 2/5 | 0 |
| production, weights | 2.6 (1.6-3.5) | 2.40 | 48 | 164 (147-173) | 2.9, 3.9 | 186 | 3.1 | 2/5 | 0 |
| production, regression | 0.9 (0.6-1.9) | 1.02 | 37 | 162 (149-197) | 2.9, 3.9 | 186 | 5.7 | 5/5 | 0 |

*Bias* is that of the released last-rung means, before the surrogate. Five seeds do not resolve the
best rules, so those ran with 20:

| Variant | Regret x 1000 | Geometric mean | Seconds to 0.005 | Seconds | Latency p50, p99 | Cohort | Absolute bias x 1000 | Covered | Abandoned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wait-for-all, none | 0.7 (0.1-3.9) | 0.71 | 201 | 898 (887-920) | 19.9, 197.1 | 207 | 0.1 | 20/20 | 0 |
| production, none | 3.4 (1.6-10.1) | 3.62 | 84 | 170 (134-224) | 2.9, 3.9 | 186 | 8.8 | 4/20 | 0 |
| production, regression | 1.2 (0.5-3.7) | 1.38 | 49 | 164 (132-204) | 2.9, 3.9 | 186 | 4.9 | 16/20 | 0 |
| stratified-90-70, regression | 0.7 (0.2-3.1) | 0.83 | 53 | 176 (136-209) | 3.2, 6.4 | 192 | 3.4 | 19/20 | 0 |
| stratified-when-short, regression | 1.9 (0.3-3.2) | 1.33 | 50 | 168 (137-200) | 3.1, 3.9 | 190 | 5.0 | 17/20 | 0 |

- The correction alone takes the regret from 0.0034 to 0.0012, and the coverage from 4 to 16 of 20,
  at no cost in latency. Its first prototype, in the baseline's surrogate, gave 0.0043 to 0.0036 and
  0 to 6 of 6: the bias matters more as the search gets better.
- Waiting longer only on the short rungs, where it is nearly free, bought nothing. So the gain of the
  stratified quorum comes from the long rungs, which are exactly the ones that set p99.
- Weights remove two thirds of the bias but only a fifth of the regret. They would also need a
  protocol change, and the released `mean` would no longer be the cohort's mean. Not adopted.
- At K = 160, first-K is not much worse than a quorum: K and its margin already need 45 of the about
  53 groups that report. At K = 60 it fails:

| Variant | Regret x 1000 | Geometric mean | Seconds to 0.005 | Seconds | Latency p50, p99 | Cohort | Absolute bias x 1000 | Covered | Abandoned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first-k, none | 27.0 (19.8-35.9) | 27.18 | inf | 124 (122-139) | 2.1, 2.6 | 114 | 90.9 | 0/5 | 0 |
| production, regression | 1.1 (0.3-1.9) | 0.80 | 50 | 158 (155-167) | 2.8, 3.1 | 183 | 6.0 | 4/5 | 0 |

The correction is linear in the normal score of a site's speed rank. It cannot see what is peculiar
to the slowest tenth of the sites, which are rarely in a cohort of a long rung.

## The gap is real

    uv run python -m benchmarks.search.stragglers gap --seed-count 60

With the search of commit `0216ebb`, and 60 paired seeds from 100. The last row was a throwaway rule.

| Variant | Regret x 1000 | Regret over the first row's, 90% interval | Seconds to 0.005 | Seconds | Latency p50, p99 | Covered |
| --- | --- | --- | --- | --- | --- | --- |
| wait-for-all, none | 0.9 (0.2-4.1) | 1 | 192 | 923 | 19.9, 196.4 | 55/60 |
| production, regression | 1.3 (0.1-9.9) | **1.54 (1.27-1.87)** | 39 | 168 | 2.9, 3.9 | 48/60 |
| stratified-90-70, regression | 0.9 (0.2-6.4) | 1.10 (0.94-1.28) | 37 | 180 | 3.1, 6.5 | 58/60 |
| production, but 97% for a third of the last rungs | 1.3 (0.3-9.5) | 1.43 (1.20-1.71) | 39 | 192 | 2.9, 5.3 | 60/60 |

The last row's guess was that a few nearly complete cohorts would calibrate the regression and stay under
1% of the decisions. They fix the coverage, but not the regret, and p99 still rises.

Another wrong guess was that the regression's prior, a standard deviation of 0.03, shrinks the correction
too much. Changes of the log regret in percent, on 20 seeds from 1,400, with standard errors of 12: a prior
of 0.1 gave +18, and an empirical Bayes prior +21. The latter gave +46 with coefficients tied more closely
between the rungs, and 0 with looser ones. None was adopted. A likely cause, not measured: the preference
is a step in the sites' speed, so a line fitted to all sites overcorrects for the slowest ones.

## Configurations that are slow to train

With relative costs raised to the power 2.5 (about 0.2 to 5 times the median), a quorum by count
gives a costly configuration the same cohort as a cheap one, and the median study abandons nothing:

| Variant | Regret x 1000 | Geometric mean | Seconds to 0.005 | Seconds | Latency p50, p99 | Cohort | Absolute bias x 1000 | Covered | Abandoned |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wait-for-all, none | 0.7 (0.6-2.3) | 0.95 | 201 | 897 (888-913) | 19.9, 195.9 | 207 | 0.2 | 5/5 | 0 |
| production, regression | 1.5 (0.7-2.1) | 1.37 | 45 | 167 (140-196) | 2.9, 3.9 | 186 | 6.2 | 5/5 | 0 |

## Latency

The baseline's rule had a p99 of 7.4 s at K = 60 and 8.0 s at K = 160. A wrong guess: 70% of the
slowest quartile sounded lenient, but it means 93% of all reporters, which on the last rung is several
seconds after the 90% point. A total of 88% already implies half of the slowest quartile, so the
per-quartile condition is gone. That gave 3.1 s at K = 60, but 6.2 s at K = 160. There the cause is the
margin above K that a cohort needs so that dropouts do not abort its round (random proposals):

| Variant | Seconds | Latency p50, p99 | Cohort |
| --- | --- | --- | --- |
| groups of 4, margin 24 | 213 (199-250) | 3.0, 5.8 | 188 |
| groups of 4, margin 24, halved when overdue | 196 (183-225) | 2.9, 4.3 | 187 |
| groups of 4, margin 20 | 201 (180-235) | 2.9, 4.7 | 186 |
| groups of 4, margin 20, halved when overdue | 198 (181-215) | 2.9, 3.9 | 185 |
| groups of 3, margin 20 | 195 (174-199) | 2.8, 3.2 | 191 |
| groups of 3, margin 20, halved when overdue | 194 (176-203) | 2.8, 3.2 | 191 |

*Overdue* means at least 6 s old with 86% of the sites ready. The other tables use groups of 4, a
margin of 20 and that rule, which is close to what the leader does.

A fixed quorum assumes the dropout rate. With 20% dropouts (K = 60, random proposals) it is rarely
reached, and evaluations wait for arrivals to stop. Estimating the reporters per evaluation avoids most
of that, and at 5% dropouts it changes nothing:

| Variant | Seconds | Latency p50, p99 | Cohort | Absolute bias x 1000 |
| --- | --- | --- | --- | --- |
| stratified-90-70, none | 333 (301-358) | 4.4, 38.7 | 127 | 0.2 |
| plain-87, none | 239 (231-257) | 3.5, 14.6 | 123 | 2.8 |
| production, none | 191 (181-199) | 2.9, 5.9 | 117 | 7.9 |

At 35% dropouts whole groups hardly reach K = 60, and p99 was above 40 s with both `production` and
`plain-87`.

## Few training slots

Eight slots per site, 200 trials of 5 s epochs, random proposals:

| Variant | Seconds | Cohort | Absolute bias x 1000 | Abandoned |
| --- | --- | --- | --- | --- |
| concurrent_trials = 8 | 940 (719-1142) | 177 | 7.1 | 0 |
| concurrent_trials = 16, fifo | 812 (603-983) | 179 | 4.7 | 0 |
| concurrent_trials = 16, lifo | 816 (525-982) | 173 | 5.9 | 0 |
| concurrent_trials = 16, highest-rung | 842 (603-1022) | 178 | 6.8 | 0 |
| concurrent_trials = 16, lowest-rung | 846 (602-914) | 174 | 7.0 | 0 |
| concurrent_trials = 16, lifo-when-behind | 814 (597-950) | 174 | 6.7 | 0 |
| concurrent_trials = 16, keeps_promoted_training = True | 854 (626-941) | 179 | 6.4 | 0 |
| concurrent_trials = 32 | 802 (622-986) | 178 | 5.0 | 2 |

The hope was that a slow site could skip to the newest evaluation (`lifo-when-behind`) and so be in
some cohorts. It was not in more: a quorum needs nearly all sites to train the same evaluations first.
No order beats FIFO, also with one slot. Keeping the partial training of a promoted trial gains
nothing. Twice as many open trials as slots is 14% faster than equally many, and four times as many
gains little and abandons trials.
