# The manual of 0.5.0 dropped promises and lost comparisons

A reviewer (a model) compared the manuals of 0.4.0 and 0.5.0 (bug 222). 33 promises were gone or weaker without an entry in the changelog, and so were the search comparisons that blindtune had lost.

**Cause.** The manual was shortened, and nothing compared its promises before and after.

**Fix.** Each dropped promise was checked against the code, which still kept it, and is stated again. Those that 0.5.0 had really weakened, such as a viewer's access and the start of a deadline, are in its changelog.
The old comparison is back, with its release. It was not measured again: the peers take hours of CPU time.
The table of noise by roster size was also outdated, since 50 and 100 sites now have groups of 5. Its split row is no upper bound: 20 sites had 0.020 instead of 0.018, because a cohort can have more than K sites.

**Tests.** Most promises had one. `tests/virtual/test_manual_statements.py`, `tests/privacy/test_documented_noise.py`, `tests/store/test_shutdown.py`, `tests/site/test_suspension_delay.py` and three tests in `tests/api/` show the others. They pass before the fix too, since only the manual was wrong.

**Wrong guess.** The exception for a single group looked like a weaker rule of 0.5.0, but the code of 0.4.0 has it too.
