# A pytest worker died while it reported an expected failure

On Python 3.11.7, one run of the test command ended with "SystemError: AST constructor recursion depth mismatch". The worker was
formatting the traceback of an expected failure.

## Cause

pytest parses a failed test's file with `ast.parse`. That Python version keeps the parser's recursion depth in interpreter-wide state
(python/cpython#106905), so a nested call corrupts it. Building the tree allocates enough objects to start a garbage collection. If that
collects an asyncio future whose exception was never retrieved, asyncio logs the traceback, and `traceback` calls `ast.parse` to place its
carets. Whether this happens depends on the allocation count and on the earlier tests of the same worker, which is why it was rare.

`tests/test_failure_reports.py` constructs that state, and reproduces the error. The original run was not kept, so which finalizer ran
in it is unknown. The fix covers any finalizer.

## Options

| Option | Result |
|---|---|
| Suspend garbage collection while pytest makes a report | Chosen. No other Python code can then run inside the parser. |
| `--tb=native` | Reported to help, but it shortens every failure report. Not tried. |
| Retrieve every exception in the tests | Tests that simulate crashes abandon tasks on purpose, and a new one would bring the fault back. |
| Require a later Python | The project supports every 3.11 release, and the tests should run on the one that is installed. |
