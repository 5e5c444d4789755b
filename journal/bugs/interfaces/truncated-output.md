# A truncated export exited with 0

**Found by** an independent tester of the clients (a model).

**Symptom.** With `PYTHONUNBUFFERED=1` and a file that could not grow, `study export > FILE` wrote 7 of 16 lines, and succeeded.

**Cause.** Standard output is then a raw file, whose `write` returns a short count instead of raising.

**Fix.** Every command writes through a buffer, which is flushed before the exit code is decided. A failure exits with 2.

**Cost.** Unbuffered output is line-buffered.

**Test.** `tests/cli/test_output_errors.py`.
