# Noisy confirmations left a study without a result

**Found by:** seed 82004732 of the deterministic simulation.

**How it showed:** With `allow_high_noise`, a study completed without a recommendation, although nothing had diverged.

**Cause:** Two confirmations of 0.14 and 0.34 had a noise of 0.12, so both were within three standard deviations of the worst score. After two
divergences, a result needs its own last-rung release, and no other trial had one.

**Fix:** Only releases with at most `MAX_USEFUL_NOISE` count towards that requirement. The two configurations still cannot win. Not labelling
them at all was rejected, since a real divergence could then win.

**Cost:** With such noise, a study in which everything diverges recommends an unconfirmed trial, whose interval reaches the worst score.

**Test:** `test_confirmations_whose_noise_reaches_the_worst_score_leave_a_result`.

**Second case:** Seeds 84003716 and 84007466 have two trials, and both counted as diverged, with confirmations of 0.17 and 0.12 at a noise of 0.07 and
0.06. If there is no other result, a confirmation now is one if it exceeds the worst score by a tenth of the range and by its 90% margin. At such noise,
up to 5% of real divergences do too. A score below those limits cannot be told from a divergence, and still gives no result
(open: seed 85006999, in `test_a_study_whose_scores_are_near_the_worst_has_a_recommendation`).
Test: `test_the_only_trial_is_the_result_if_its_noisy_confirmation_is_above_the_worst`.
