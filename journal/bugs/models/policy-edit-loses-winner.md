# A narrower policy deleted the winner's model

**Found by:** an independent tester of the trainers (a model).

**How it showed:** A site narrowed a bound before a study's end arrived, and lost all the study's models. After an extension it
exported the former winner instead.

**Cause:** A winner that the policy declined was passed on as no winner. That deleted every model, or kept the earlier winner.

**Fix:** The end always records its winner, and an end without one deletes nothing. The policy is consulted only before a winner
is trained.

**Test:** `test_a_narrower_policy_keeps_the_confirmed_model`, and the test after it in `tests/site/test_kept_models.py`.
