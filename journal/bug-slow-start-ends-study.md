# A slow start ended a healthy study

**Found by:** the analysis in short-deadlines.md. It was shown on the real programs by an independent tester who checked recorded histories
(a model).

**How it showed:** Sites that were slow for a study's first 75 s ended it as `insufficient_sites`. Conversely, each failover restarted the
count of a study whose deadline was too short.

**Cause:** Three periods of overdue trainings sufficed before the first release, and the count was volatile.

**Fix:** Every study gets 20 periods, counted in the log. `extend` continues a study that has ended so.

**Cost:** A wrong `seconds_per_epoch` uses the sites for 20 deadlines instead of 3. Sites that reconnect during every training still count
as an outage, which ends no study.

**Test:** `test_a_study_outlasts_a_slow_period`, `test_failovers_do_not_restart_the_count_of_overdue_trainings`.
