# A study recommended settings that it had seen diverge

**Found by:** an independent tester of the results (a model).

**How it showed:** Where the best settings of the early rungs return NaN by epoch 27, 12 of 12 studies completed with a confirmed score of
0.

**Cause:** Confirmations were hidden from the ranking and the failure model, so each further candidate came from the same spot. The best
confirmation won whatever its score.

**Fix:** A diverged confirmation labels its configuration, is replaced like a failed one, and cannot win. Candidates keep a distance from
each last-rung divergence, unless a last-rung success is nearer. The distance grows from a sixth to half of the largest one. If every trial
has diverged, the study has no recommendation. The notice counts the divergences.

**What lost:** A distance in which the settings counted as much as the first rung's score. An irrelevant setting then made a twin of the
diverged configuration look distant, and two of four model-based studies of 100 trials used up their attempts and ended at x = 0 and 0.15.
The settings count a ninth.

**Cost:** Up to three attempts per candidate. The result can be well short of the cliff: with a cliff at x = 0.7, eight scripted studies of
30 trials ended at 0.26 to 0.61, and eight of 100 trials at 0.59 to 0.69.

**Test:** `test_the_result_avoids_settings_that_diverge_at_the_last_rung`, `test_there_is_no_result_if_every_trial_diverged`.

**Second round:** A tester of the fix (a model) showed that it missed a model at chance accuracy, and NaN at three of four sites. A last
rung is now also compared with its own lower rungs. Test: `test_the_result_avoids_settings_that_collapse_to_chance`.
A first version also barred any last rung at under half of its lower rungs. Two seeds of the deterministic simulation then had
no result although nothing had diverged, so a collapsed candidate is replaced but can still win.

**Third round:** Testers of the fix (models) showed two more cases. Settings that fell to chance, above the worst score, won in 9 of 12
studies. And where every last rung diverged, the fallback was an unconfirmed trial at the far end of the space, which diverged too.

| Cause | Fix |
|---|---|
| Only the worst score refuted a candidate | A collapse to chance level does too (`History.is_degenerate`) |
| A collapse needed three quarters of the lead, so chance above the poorest first rungs was missed | Half suffices. Once the level is known, any loss that ends there counts. |
| It needed 0.15 of the declared range, which a loss in [0, 100] or an AUC of 0.64 never loses | 15% of the observed scores' magnitude, if that is less |
| It compared releases of different cohorts | The loss must exceed an upper bound of the cohorts' effect, from a regression over the first rung |
| Distance from the divergences counted as evidence of stability | After several, a result needs its own last-rung release (`select_unverified`) |
| A running study kept showing a refuted trial, because no recommendation could also mean an omitted one | `Advice.has_result` |

In 204 scripted studies of 17 objectives, with cliffs at 0.7, 0.4, 0.15 or everywhere and falls to 0, 0.1 or 0.5, settings beyond the cliff
won 126 times before. Now 13 do, all in objectives whose "chance" of 0.5 is about what those settings score at the lower rungs. On real
processes, 5 of 12 results were wrong before and none is now.

**What lost:** Barring every collapsed candidate at the lowest score. A study in which all settings overfit by 0.2 then had no result in 4 of
12 runs. Scores that keep their order are now exempt. Two seeds of the deterministic simulation then had no result from two trials, both of
which were confirmed. With no untried trial that could be better, the best score now wins. The worst case for the cohorts alone was not built: with a third of the sites missing
from the lower rungs, it would hide a fall from 0.8 to 0.5.

**Cost:** With 60% of the space degenerate, 4 to 6 of 6 studies of 30 trials end without a result, and need an extension. Before, some of
them guessed a stable trial. Overfitting that loses half of the lead costs up to two more confirmations per candidate. At 5,000 trials and 240
sites, the regression first took 11 ms of every advice. It now runs only after a large loss, and over 256 releases.

**Tests:** `test_a_collapse_is_relative_to_the_observed_scores`, `test_there_is_no_result_if_every_last_rung_diverged`,
`test_a_group_that_lower_rungs_lack_causes_no_collapse`, `test_a_running_study_withdraws_a_diverged_recommendation`.

**Fourth round:** A tester of that fix (a model) showed that `is_degenerate` caused a worse bug. Where all settings overfit by 0.1, more than
their lead, 8 of 8 studies discarded a correct confirmation, and ended with no result or a worse, unconfirmed one. A seed of the deterministic
simulation had shown the same, and its check had wrongly been relaxed; that is undone. `is_degenerate` is removed: only the worst score
refutes a candidate, and a collapsed one wins if no last rung is better. The other five rows of the table stay.

Instead, a study makes two more attempts while every last rung has collapsed. With 60% of the space at chance or diverged, 42 of 48 scripted
studies now recommend a stable trial, against 25 at first. This costs a study in which everything overfits two more confirmations.

**Open:** With 85% of the space at chance, most studies still recommend such settings, with their measured score and a notice. Within the
noise, a common fall to one level and a common overfit of similar trials give the same releases, so withholding the first result withholds
the second. Test: `test_settings_at_chance_level_do_not_win_where_few_are_stable`, expected to fail. The tests of these fixes are
`test_overfitting_that_exceeds_the_lead_leaves_a_confirmed_result` and `test_a_study_finds_the_stable_minority_of_the_settings`.

**A failed attempt at chance-level results:** excluding up to 9/10 of the largest distance, a fifth per collapse. The expected failure stayed. In 100 seeded studies each, the mean regret
went from 0.105 to 0.097 with a fall to chance level, which is within one standard error, and from 0.022 to 0.024 with divergences. It was not kept.
No choice among the trials can pass that test: its stable settings end at x = 0.1, and its lowest trial has x = 0.15.
