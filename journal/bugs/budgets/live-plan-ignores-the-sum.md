# `plan --kit` approved studies that could not share the budget

**Found by** an independent tester of the clients (a model), also in 0.5.0. Two studies with `budget_fraction = 0.6` got their forecasts and exit code 0. `study create` then spent the first share and refused the second.

**Cause.** Each study was forecast against the whole free budget. A single study that did not fit exited with 2 instead of the documented 1.

**Fix.** A forecast has what the study would reserve and what is free, from the same `Holdings` as `create`. `plan` adds them up by dataset.

**Test.** `test_plan_command_fails_if_the_shares_exceed_the_free_budget`.
