# The script of bug 58 failed on its own expectation

Bug 58 was that an abandoned confirmation made a released configuration run again and again. Its script also allowed only 3 confirmations in all, from a time when a study confirmed one candidate.
The result rule now confirms rivals too, so the script failed with 5, and no longer said anything about the bug.

**Replacement.** `experiments/promise_check/run_abandoned_confirmations.py` has the same study, trainer and deadline. No configuration may run twice as a trial, as before.
The limit of 3 attempts now applies to each configuration, and the study may start 5 in all. It also requires that a confirmation was abandoned, which the old script did not check.

**Runs.** It exits with 1 on 4f25493, where one configuration ran 6 times as a trial and had 8 confirmations. The current source gives 3, 1 and 1 confirmations, and the control gives 1.
