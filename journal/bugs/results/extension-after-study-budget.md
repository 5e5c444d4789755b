# An extension after `study_budget` succeeded and did nothing

**Found by** a reviewer of the code (a model).

**How it showed.** Abandoned trials had used up a study's budget. `extend` with its present `trial_count` was acknowledged, and ran nothing.

**Cause.** Unchanged limits continued a study only after some end reasons, and this one was not among them.

**Fix.** They continue every `budget_exhausted` study. It gets the budget of its missing trials, or a refusal with the cause.

**Cost.** None.

**Test.** `test_an_extension_to_the_same_total_continues_a_study_that_spent_its_budget`.
