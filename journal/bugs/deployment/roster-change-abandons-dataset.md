# A roster change abandoned one dataset's open evaluations

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** K sites restarted with the new roster at once, and the remaining sites of a smaller dataset 35 s later. Every open
evaluation of that dataset's study was abandoned. With fewer early sites, all were kept.

**Cause.** An offer from the previous roster waited only while fewer than K sites *of the whole roster* were synchronized.

**Fix.** It waits while the synchronized sites that have not declined its study cannot serve that study. Waiting for as long as
absent sites could complete the single offer was rejected: one trainer failure and one site that never returns would then keep
a study from ending.

**Cost.** None.

**Test.** `test_open_evaluations_wait_for_the_sites_of_their_own_dataset` in `tests/virtual/test_late_roster_adoption.py`.
