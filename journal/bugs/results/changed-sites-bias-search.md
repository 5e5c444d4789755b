# A change of the sites in the middle of a study decided which trial won

**Found by** an independent tester of the operator's tools (a model). Four sites that scored 0.3 lower at all settings joined four
others. A configuration that led by 0.08 at every site was pruned after one epoch, and a worse one was recommended, in 6 of 6 studies.

**Cause.** The search compared means over different sites directly. It told the trials from before a change from the later ones only
if a confirmation preceded the change. The `random` sampler has no offsets. The surrogate has, but it took the first shifted
releases for outliers, and left them out of the fit that would have found the offsets.

**Fix.** Each release records its *period*: the time between two changes of the dataset's sites.

- A waiting trial competes with the best trial of its own period.
- The trial with each period's best releases is confirmed too, for at most four periods.
- The `random` sampler's gains between rungs omit the pairs that span a change.
- The surrogate fits scores without the periods' levels, which a small Gaussian process on the first rung estimates.

The first three alone fixed the `random` sampler, but the surrogate's proposals still left the optimum after a downward shift.
Confirming each period's best *forecast* was not enough either: the surrogate took a part of the first trial's lead for the new
period's level. In a scripted copy of the tester's case, that trial won 14 of 30 studies, and with the best *releases* 29.

| Shifts of the periods | Regret before | Regret after |
|---|---|---|
| No change | 0.0011 | 0.0011 |
| 0, 0 | 0.0010 | 0.0013 |
| 0, -0.03 | 0.0016 | 0.0014 |
| 0, 0.15 | 0.0022 | 0.0013 |
| 0, -0.15 | 0.0061 | 0.0013 |
| 0, -0.15, 0.15 | 0.0441 | 0.0011 |

These are means of 20 scripted studies with 80 trials over 6 settings. Their standard errors are 0.0002 or less after the fix.

**Cost.** A study with one change confirms two more candidates, and with several up to four, if its budget allows. Each trial stores 8 bytes more per rung.

**What remains.** The surrogate smooths over an isolated good point, and may prune its trial. With two changes, such a point
won 8 of 10 studies, and 0 before.

**Tests.** `tests/studies/test_changed_population.py`.

**Second round:** A tester of the fix (a model) showed that the periods' confirmations took 108 of `max_epochs = 130`, and left no
promotion. They now count towards the half that confirmations may take. Test: `test_the_periods_confirmations_get_at_most_half_of_max_epochs`.

**Third round:** With that limit, a study may confirm only the first trial of its ranking, and the `random` sampler still ranked by raw
scores. A tester (a model) showed the first bug again in 3 of 3 studies. That sampler now subtracts the periods' levels too, which costs one small
Gaussian process per advice after a change. Confirming the latest period's leader first would fail if the best trial is an earlier one.
Test: `test_the_only_candidate_is_the_best_trial_of_all_periods`.
