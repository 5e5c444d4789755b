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
