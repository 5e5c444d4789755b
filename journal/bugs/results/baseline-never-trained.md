# A study never trained its baseline

**Found by:** an independent tester who followed up earlier leads (a model).

**How it showed:** A study recommended 0.70, and no site had trained the baseline of 0.95.

**Cause:** One count served the baseline and the candidates. If the best trial changed between two advices, the new one took the baseline's
confirmation.

**Fix:** The baseline has its own count and its own three attempts.

**Cost:** None.

**Test:** `test_the_baseline_is_confirmed_although_the_best_trial_changes`.
