# A noisy result used only its highest confirmations

**Found by:** a developer (a model), who followed two leads: an estimate from only one of three noisy confirmations, and a `confirmation_count` below the released ones.

**How it showed:** In a scripted study, confirmations of 0.16, 0.02 and 0.06, with a noise of 0.07, were not pooled. The leads had no script, so their cause may differ.

**Cause:** `recommend_noisy_finalist` applied its limit to each confirmation, and pooled only those above it.

**Fix:** It selects configurations, whose mean must exceed the worst score by its own margin, and pools all their confirmations.

**Cost:** Repeats whose mean is at the worst score withdraw such a result.

**Test:** `test_a_noisy_result_pools_its_low_confirmations_too`.
