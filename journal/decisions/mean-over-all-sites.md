# One model of the sites that a release lacks

## Problem

The score, the tracked metrics, the reported metrics and `evaluate` each had their own treatment of missing sites: an independent error of at most 0.01, one of 0.15 times the measured values,
a uniform group, and none. Model testers got wrong confirmed results from all four (bugs 158 to 164), and the benchmark showed none of them: its groups had nearly equal preferences,
it logged sites that a confirmation did not await as finished, and it called late settings untrainable.

The benchmark was extended first, with a slow optimum, opposed groups, an offline site, constraints and a reported metric. On 800 tuning seeds, 0.5.0 then confirmed a wrong result in 2.2%, and in 9.7% with a slow optimum.

## Decision

`final_stage/coverage.py` alone says what a release has measured, and how its mean can differ from the true one. `means.py` is the one posterior of the tracked metrics, the reported ones and comparisons.
The score keeps its own sampler, because it also has collapses, but takes these terms from the same functions.

- The uncovered sites differ together, by 0.1, 0.35 or 1 times their share. Releases that lack the same sites share that error, and a tenth of its variance depends on the settings.
- The forecasts have that error too, for the sites that the search usually lacks.
- A release at K sites has a further error for the sites that another release of its settings has.
- A group that no release has measured is uncertain by half the range, and an interval allows for any value in an uncovered group.

## Options

The case is bug 160's: a slow third of 12 sites prefers other settings, and the baseline is the optimum. The figure is the share of studies that confirm a worse winner outside its interval.

| Option | Replays of 36 real studies | 120 whole runs in virtual time |
|---|---|---|
| A shared error of 0.1 times the share | 25% | 20% |
| And the further error of repeats | 11% | 18% |
| And a forecast error that is equal for all settings, at 0.15 | 6% | 16% |
| **And one that depends on the settings** | 0% | 8 to 10% |
| The same with 5% of the variance by settings, instead of 10% | | 13% |

The chosen rule had 0 of 24 on real processes. The virtual runs confirm more candidates, and in most of their remaining errors the all-site release itself was far too high.

**Later, the repeats went to every site** where all of them have idle slots, as they already did without a limit on the slots. On 200 whole runs, that share fell from 12.5% to none, the regret from 0.009 to 0.003, and the coverage rose from 84% to 92.5%.
The confirmed results fell from 91% to 86%. Without any repeat the share is 13%, so the repeats at K sites no longer cause the error. It is the noise of the one release at all sites, and it remains where slots are scarce.
In a first version, the winner's repeats superseded its rival, which then lost the slow sites and trained again.

**Wrong guesses.**

- That the shared error suffices. The search's forecasts had learned the fast sites' preference, and pulled the winner up by themselves.
- That half of the error may depend on the settings. A group's offset in one candidate's two releases then no longer corrected the baseline, and three outage tests failed.
- That the posterior would send a rival with a lead at K sites to every site. It dismissed a lead of 0.15, since similar settings cannot differ that much. `measure_partial_leads` now requires that training.
- That groups which no release has should have the settings-dependent error too. Studies then spent confirmations on a doubt that none could remove.
- That an abandonment should not count against the settings if a release had lacked as many sites. It changed no scripted case, and was removed.

**Not built.** A constraint's probability at the worst value of the uncovered sites. One offline site of 240 would then need a margin of 1.7% of the range, and 5% of them 18%.
The rule does [require such a margin](../bugs/results/absent-group-breaks-constraint.md) for the part of those sites that neither the search nor the other groups represent.

## Divergence for some seeds

With one seed at all sites and a divergence for 30% of the seeds, 9 instead of 5 trainings on idle slots changed nothing: 6.0% against 5.3% of 150 studies confirmed a wrong result, at 12% more epochs.
Several of those studies have no idle slots. It stays open.

## Results

The first report had seeds 20,000,000 to 20,001,999. 0.5.0 ran on the benchmark of cc529960, whose log lacks `busy_sites`. A first run of those seeds confirmed settings that skipped sites could not train,
so a result now needs a confirmation that awaits every site. That changed the wrong confirmed results from 25 to 24, and the provisional ones from 43% to 46%.

| Goal | Outcome |
|---|---|
| At most 1% wrong and confirmed, and 3% in any segment | 1.2%, and 3.04% with sporadic divergence. Both are missed, within the sampling error |
| Confirmed intervals cover in 87% of each segment | At least 90% |
| No segment's regret above 0.5.0's | Missed. It is equal overall, and 0.003 higher in several segments, which is about one standard error. With an always-late group it is 0.006 higher. With an offline site and a constraint it is 0.033 higher, since an unmeasured group needs a margin |
| 90% confirmed without a fault | 99%, at 8% more seconds |
| The reference campaign is no slower | One run each in virtual time, before that last change: a median of 174 s against 171 s, 4.0 confirmations against 4.4, a regret of 0.0039 against 0.0057, and a median width of 0.0062 against 0.0053 |
| `hospital_week` is no slower | Two seeds each, with the scheduler's changes too: a mean of 35.9 h against 34.8 h, a regret of 0.091 against 0.104, and a median width of 0.056 against 0.043. Two seeds cannot resolve 3% |

The slowest tenth's share of the results was not measured.

## Results on the extended mixture

The mixture then gained outages that start mid-study, groups with 5 to 15 times the latency, and comparisons. On 1,200 tuning seeds, the rule above confirmed a wrong result in 2.1%, and 0.5.0's in 4.5%.
[Unlikely rivals](../bugs/results/unlikely-rivals.md) halved that. Seeds from 40,000,000 then gave 0.9%, and showed [another bug](../bugs/results/dropout-abandonment-blames-settings.md), so docs/reference-performance.md has a third set.

| Goal | Outcome |
|---|---|
| At most 1% wrong and confirmed, and 3% in any segment | 20 of 2,000, and 2.5%. Met, with a sampling error of 0.2% |
| Confirmed intervals cover in 87% of each segment | At least 93% for scores, and 90% for metrics |
| No segment's regret above 0.4.0's or 0.5.0's | Met against 0.4.0. Against 0.5.0 it is 0.0238 and 0.0255 overall, and higher in 9 of 33 segments, by at most 1.4 standard errors. Constraints and an offline site were higher on both sets |
| 90% confirmed without a fault | 99%, at 9% more seconds |

Half of the results are provisional, against 39%. On the second set, a third of the provisional ones had only `late_sites`, which 0.5.0 avoided by choosing worse settings.
