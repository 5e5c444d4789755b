# A study that spent a limit on failed trainings did not name them

**Found by:** an independent tester of the clients (a model).

**How it showed:** The trainers crashed throughout an extension, which ended as `budget_exhausted`. The notice named only the budgets.

**Cause:** Failed trainings cost budget and epochs, so a limit can end a study before its failures do. Only the end reason `trainer_failures` mentioned failed trials.

**Fix:** After an end at a budget, `max_epochs` or `max_seconds`, the notice counts the failures since the last release. The end reason stays, since the limit is really spent.

**Cost:** None.

**Test:** `test_the_notice_names_the_failures_that_used_up_an_extension`.
