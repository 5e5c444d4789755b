# One study stopped every leader

Found by three independent testers (models). With `max_seconds = 1e-310`, each leader raised `OverflowError` in its first step, before it
could execute `cancel`.

## Cause

An infinite time fraction was converted to an integer. Nothing confined an exception to the study whose logged state raised it.

## Fix

The fraction is limited before the division. An exception in a study's driver or admission ends that study as `failed`, with the exception
in its notice; so do five exceptions of its search in a row. Errors of storage, memory or a worker process never end a study. Ending only
the term was tried first: no process exited, but every term failed alike.

## Cost

A new state, `failed`. An exception in code that handles all studies at once, such as a round's plan, still ends each term.

## Tests

`tests/virtual/test_study_failures.py`. The deterministic simulation fails on a failed study.
