# Frequent extensions kept a study from starting trials

**Found by** a model tester.

**Symptom.** With several `extend` or `enqueue` commands a second, a study started no trial.

**Cause.** A command's check counts the trials, epochs and budget of queued steps as free. So the driver discarded its queue and the advice in flight at every command, and no advice survived if commands came faster.

**Fix.** The driver fits those steps to the new limits instead. Enqueued configurations get the room first, then proposals, then promotions. It still drops confirmations, since the command can move the search's end, and takes such an advice as no sign that the search has ended.

**Rejected.** Discarding only when a limit falls: commands that raise and lower a limit in turn would starve the study as before.

**Cost.** None measured. While configurations arrive faster than advice, only they and promotions open, since they precede all proposals.

**Test.** `tests/studies/test_frequent_commands.py`.
