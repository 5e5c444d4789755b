# A restore pruned trials that a site could still start

**Found by** the author of [the leases' fix](../rounds/pruned-trial-started.md) (a model). A site with stalled links could call its trainer for a
trial that a lost entry had promoted, after the restored log had pruned it.

**Cause.** The leader pruned the backup's waiting trials at once.

**Fix.** They follow the rule of every other prune. Until the last is logged, the leader [decides nothing](restore-stalls-studies.md).

**Cost.** Studies resume up to 15.5 s later after a restore from a backup with waiting trials.

**Test.** `test_the_prunes_of_a_restore_await_the_leases_of_the_lost_leader`.
