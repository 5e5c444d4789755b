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
up to 5% of real divergences do too.
Test: `test_the_only_trial_is_the_result_if_its_noisy_confirmation_is_above_the_worst`.

**Third case:** In seed 85006999, the only confirmation is 0.085 with a noise of 0.042. A study without a result now repeats a candidate whose 90% interval excludes the worst score
and reaches a tenth of the range, up to three attempts. It is the result if the repeats alone exclude the worst score too. Simply removing the limit of a tenth would admit 5% of real divergences at any noise.

| Studies without a result, of 72 seeded ones with a noise of 0.04 | Before | After |
|---|---|---|
| Every last rung scores 0.08; 2 trials | 37 | 13 |
| The same; 6 to 24 trials | 8 | 2 |
| Every last rung diverges; 2 trials | 72 | 72 |
| The same; 6 to 24 trials | 70 | 69 |

Tests: `test_repeats_distinguish_a_low_score_from_a_divergence`, `test_a_study_whose_scores_are_near_the_worst_has_a_recommendation`.

**Open:** Without an affordable repeat, a divergence and a low score give the same release. `test_a_score_near_the_worst_is_a_result_with_a_small_max_epochs` is expected to fail.
