# A study's time ran out while it waited for its turn

**Found by:** an independent tester who followed up earlier leads (a model).

**How it showed:** The 65th study showed 99% without a notice, and completed without a trial.

**Cause:** Only the leader's memory knew that it waited.

**Fix:** `StudyQueued` logs the start and the end of the wait. It stops the study's clock, and gives the notice.

**Cost:** Two log records per waiting study.

**Test:** `test_a_queued_study_has_a_notice_and_keeps_its_max_seconds`.
