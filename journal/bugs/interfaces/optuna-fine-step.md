# The Optuna export refused fine steps

Found by an independent tester who followed up earlier leads (a model). `build_optuna_study` raised for a step of 1e-6 in [1000, 1001].

## Cause

Rounding puts such values outside Optuna's tolerance of a step.

## Fix

The distribution omits the step unless it contains every exported value.

## Cost

None.

## Tests

`test_exports_keep_exact_values_and_types`
