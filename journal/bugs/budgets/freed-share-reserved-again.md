# A raised quota reserved a share that another study had taken

**Found by** an independent tester (a model), as a lead. A paused study above its owner's quota frees its share, and another user takes it. An operator then raises the quota.
The shares summed to 1.4, so the other user's paused study could not resume.

**Cause.** Whether a paused study reserves its share followed from the present quota alone.

**Fix.** The leader logs `ShareFreed`, which lasts until the study has resumed. `resume` checks the study as if it ran.

**Test.** `test_a_raised_quota_does_not_reserve_a_share_that_another_study_has_taken`.
