# Noisy confirmations left a study without a result

**Found by:** seed 82004732 of the deterministic simulation.

**How it showed:** With `allow_high_noise`, a study completed without a recommendation, although nothing had diverged.

**Cause:** Two confirmations of 0.14 and 0.34 had a noise of 0.12, so both were within three standard deviations of the worst score. After two
divergences, a result needs its own last-rung release, and no other trial had one.

**Fix:** Only releases with at most `MAX_USEFUL_NOISE` count towards that requirement. The two configurations still cannot win. Not labelling
them at all was rejected, since a real divergence could then win.

**Cost:** With such noise, a study in which everything diverges recommends an unconfirmed trial, whose interval reaches the worst score.

**Test:** `test_confirmations_whose_noise_reaches_the_worst_score_leave_a_result`.
