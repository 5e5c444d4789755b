# A store with free space deleted a later result's file

**Found by** a reviewer (a model), with a test in which the best trials diverge at their last rung, so the result moves to a pruned trial.

**Cause.** Above 75% of its limit, a replica deleted spare files in advance, to have room for the next upload. With another study's files at 80%, it deleted every one at once.

**Fix.** A spare file is deleted only when an upload or a copy does not fit, and only if the deletions make it fit. The least likely candidates still go first.
The test now passes with the store 80% and 93% full.

**What no rule can remove.** Later releases can make any released trial the result, since all better ones can diverge. If those trials' files and the next upload exceed the store,
a replica must delete a possible result, or refuse the upload for good, which was bug 191. Recommending only trials with a file would name worse settings, and `confirm` can train the better ones again.
A worker could also train the result's file again unasked, which was not built. That case keeps its expected failure.

**Tests.** `test_a_provisional_result_has_its_file` and `test_replica_keeps_spare_files_until_it_needs_their_space`.
