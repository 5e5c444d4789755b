# `plan` silently ignored a misspelled column

**Found by** an independent tester of the clients (a model).

**How it showed.** With the heading `min_total_noise`, it forecast the default noise floor and exited with 0.

**Cause.** Only `consortium init` printed the ignored columns.

**Fix.** `plan` and the commands with `--site-list` print the same note.

**Cost.** None.

**Test.** `test_plan_names_an_ignored_column`.
