# A slow start ended a healthy study

**Found by:** the analysis in journal/decisions/short-deadlines.md. It was shown on the real programs by an independent tester who checked recorded histories
(a model).

**How it showed:** Sites that were slow for a study's first 75 s ended it as `insufficient_sites`. Conversely, each failover restarted the
count of a study whose deadline was too short.

**Cause:** Three periods of overdue trainings sufficed before the first release, and the count was volatile.

**Fix:** Every study gets 20 periods, counted in the log. `extend` continues a study that has ended so.

**Cost:** A wrong `seconds_per_epoch` uses the sites for 20 deadlines instead of 3.

**Test:** `test_a_study_outlasts_a_slow_period`, `test_failovers_do_not_restart_the_count_of_overdue_trainings`.

**Second round:** A tester of the fix (a model) showed that a study whose deadline is too short still never ended if its sites reconnected
during every training, because a site counted as available only with one connection throughout. A reconnection of the same agent within 2 s
and a round trip now keeps it available, if the previous connection had lasted as long. Restarts and longer gaps still count as an outage.
On real processes with a reset every 4.5 s, the study was still running after 230 s, and now ends after 197 s. Tests:
`test_overdue_trainings_end_the_study_although_sites_reconnect`, `test_sites_that_are_hardly_connected_do_not_end_the_study`.
