# A joint study's best score was a forecast that its file did not have

**Found by** a tester (a model). A cancelled study showed 0.82, and its download, with 1 of 9 epochs, had been measured at 0.7500 +- 0.0003.

**Cause.** The search estimates the last rung. Sites train a local winner to that rung, but no worker does so for a shared file.

**Fix.** While the recommended trial has no release at the last rung, the API and the webhook give the estimate of its last release, as for a comparison, and the summary names the file's epochs.
The log keeps the forecast, so studies of earlier releases are corrected too. Replacing it in the driver would have left those wrong, and a running study's estimate behind its file.

**What remains.** The trial is still chosen by its forecast, and the estimates of constraints are still for the last rung. Such a result is provisional.

**Test.** `test_the_result_has_the_score_of_a_file_of_a_lower_rung`.
