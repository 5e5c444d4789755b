# A wider policy did not bring the winner of a missed study

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** A site missed a study, returned with a policy that forbade it, and then widened the policy. `export-model` said for good that it had not trained for the study.

**Cause:** The agent dropped the study's end, which the coordinator sends only once.

**Fix:** It keeps that end in `deferred-ends/`, and applies it at the first start whose policy allows the study. It never applies one over a recorded end, so an outdated file deletes no model.
Recording every end at once was rejected: the site would train the winners of studies that its policy declines, whenever their settings happen to be within its bounds.

**Failed attempt:** At first any record in `studies/` counted as newer. A tester of the failovers (a model) had an end deferred while `studies/` was not mounted, and the site then exported the former winner.
`study-ends/` now decides, and a study that has an end there is never deferred. `test_an_end_before_the_mount_applies_under_a_narrower_policy` shows it.

**Cost:** One small file per declined study, read at each start. Ends that 0.3.0 has dropped are not recovered.

**Tests:** `test_the_winner_of_a_missed_study_waits_for_a_wider_policy`, and the two after it in `tests/site/test_kept_models.py`.
