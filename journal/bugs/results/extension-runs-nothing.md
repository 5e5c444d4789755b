# A slightly higher limit was accepted, and ran nothing

**Found by:** an independent tester of the clients (a model).

**How it showed:** After 29.0 s, `extend --max-seconds 31.9` exited with 0 and added no evaluation. So did `--max-epochs 21` after 20.

**Cause:** A limit only had to exceed its use. But no trial starts after 90% of `max_seconds`, and `max_epochs` allows a number of trials in proportion to it.

**Fix:** A study that has ended at a limit refuses new limits that allow neither a trial nor a confirmation. The error names the least value that does. A running study, or
one that a fault has ended, still accepts them, because it can have other work left.

**Cost:** Such a request now exits with 2.

**Tests:** `test_more_seconds_that_would_run_nothing_are_refused_with_a_sufficient_limit`, and `test_more_epochs_are_refused_exactly_if_they_cannot_change_the_result`, which also
logs each refused extension to show that it runs nothing.
