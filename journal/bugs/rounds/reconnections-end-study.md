# Reconnecting sites ended a study as "deadline too short"

**Found by:** an independent tester of the search and the trainers (a model), as a lead. No release had this bug.

**How it showed:** Four sites reconnected in turn, each every 3.9 s, with round trips of 250 ms. In virtual time, a study whose trainings took 0.5 s
of a deadline of 3 s ended after 2 of 60 trials. Without the reconnections it completed. On real processes, with trainings of 0.1 s and deadlines of 5.2 s,
the log had 16 records of overdue trainings and no release after 150 s. None of those runs reached the 20 periods that end a study.

**Cause:** An evaluation also counts as overdue if it has K results, and the last came too late for a round. Since
[a brief reconnection keeps a site available](slow-start-ends-study.md), that included results and rounds that the reconnection itself had delayed.

**Fix:** That case needs K sites with one connection since the evaluation opened. Sites that are still training at the deadline count as before.
In 230 s on real processes, the log had 18 such records before, and none after.

**Cost:** A study waits instead of ending if its trainings finish in the last 2 s and 3 round trips of each deadline, and its sites reconnect in every rung.

**Test:** `test_rounds_that_reconnections_interrupt_count_as_no_overdue_trainings`.
