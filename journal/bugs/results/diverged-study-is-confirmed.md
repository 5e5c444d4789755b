# A study in which every training diverged was confirmed

**Found by:** a model tester of results (bug 166).

**How it showed:** "Confirmed by 1 fresh trial" with a score of 0.019, and no site had a model.

**Cause:** Every test for a divergence compared a release with better ones, and there were none.

**Fix:** A result whose expected score is within three noise deviations of the worst score has the reason `low_score`.
Testing the confirmation alone let 1 of 30 noisy studies pass.

**Cost:** A real score that low is provisional too. **Test:** `test_a_study_whose_trainings_all_diverged_is_not_confirmed`.
