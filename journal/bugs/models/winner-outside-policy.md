# A pending winner was trained outside the policy

**Found by:** an independent tester of the site (a model).

**How it showed:** After a restart with narrower `settings`, `max_epochs` and `allowed_studies`, the trainer was called with
values beyond all three.

**Cause:** The policy was checked when the study ended, and not when the training started.

**Fix:** Each attempt checks the current policy and the trainer's blocked settings. `site studies` and `export-model` show a
refusal.

**Test:** `test_a_new_winner_outside_the_policy_replaces_the_former_and_waits_for_a_wider_policy`.
