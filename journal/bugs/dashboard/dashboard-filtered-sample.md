# A filter missed the best trials

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** In a filtered study of 435 trials, the table omitted four of the best six.

**Cause.** The page filtered only the sample that the charts draw.

**Fix.** The page sends its filters with each poll, and the replica adds the 10 best matches among all trials to the sample. Until
then, the table says that it is incomplete.

**Cost.** One query parameter.

**Test.** `test_a_filter_finds_the_best_of_all_trials` in `tests/api/test_dashboard.py`.
