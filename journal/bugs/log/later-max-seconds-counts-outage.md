# An outage counted towards a `max_seconds` that was added later

**Found by** an independent tester of the core (a model), also in 0.5.0. After 5 s of running time and 40 s without sites, `extend --max-seconds 60` ended the study with 6 trials instead of 49.

**Cause.** The leader logged outages only for the studies that had `max_seconds`.

**Fix.** It logs them for every running study.

**Cost.** With 40 studies, each step of the leader took 0.9 ms longer. Counting the whole groups once per dataset leaves 0.3 ms.

**Test.** `test_a_study_without_max_seconds_counts_no_outage`.
