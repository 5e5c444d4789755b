# A paused or cancelled study ignored its last releases

**Found by:** an independent tester of the results (a model), and an independent tester who checked recorded histories (a model).

**How it showed:** A study with released trials was cancelled without a recommendation. Another kept a candidate at 0.79 whose released
confirmation was 0.20.

**Cause:** The driver was removed with the last open evaluation, before the search had seen its release. A cancellation told the sites the
winner at once.

**Fix:** A pause or cancellation is logged with `is_result_pending`. Any leader then asks the search once more, and logs `ResultUpdated`.
Only that record tells the sites a cancelled study's winner.

**Cost:** One log record. `cancel` waits up to 1 s for the result, and has a notice if it takes longer.

**Test:** `test_a_stopped_study_uses_its_last_releases`.
