# A winner that was trained after its study had another seed

**Found by:** the [review of the exposure bound](../../decisions/exposure-review.md) (by a model).

**How it showed:** Such a site's model had another seed than the other sites' confirmed ones.

**Cause:** The seed follows the trial id, which `StudyEnd` did not carry.

**Fix:** `StudyEnd.winner_trial_id` has it.

**Cost:** One more field in protocol version 4.

**Test:** `test_a_missed_winner_is_trained_with_the_seed_of_its_confirmation`, and `tests/deployment/test_kept_work.py` with a
real coordinator.
