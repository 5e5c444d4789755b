# Exports changed the choices of a setting

**Found by** an independent tester of the clients (a model).

**How it showed.** The data frame had `[nan, 2.0, 1.0, 1.0]` for `[None, 2, 1.0, 1]`, and floats for a conditional integer. An Optuna study
in SQLite had `1` for `1.0` and `True`.

**Cause.** pandas inferred the dtype. Optuna's storages keep `choices.index(value)`, which compares by value.

**Fix.** A column of mixed types has the dtype `object`, and a conditional integer `Int64`. Optuna gets a value that equals only its own
choice. A subclass of the distribution was rejected, since storages keep the name of its class.

**Cost.** Choices such as `[0, 0.01]` give an `object` column, which needs `astype(float)` for some of pandas' functions.

**Test.** `test_dataframe_keeps_choices_and_marks_inactive_settings`, `test_optuna_storage_keeps_choices_that_compare_equal`.
