# The prunes of a restore stalled every study

**Found by** a review of [the fix that made them wait](restore-ignores-leases.md) (a model).

**Cause.** Until the last of those prunes, the leader ran no round, sent no barrier and synchronized no site. Without barriers, the
leases had to expire, and open evaluations of other studies lost up to 15.5 s of their deadlines.

**Fix.** Rounds, barriers and leases continue. Only new offers wait, because a study would promote the restored trials, and the `Sync` of a
site that has seen a lost entry, which would refuse them.

**Cost.** None. New offers still wait for up to 15.5 s.

**Test.** `test_other_studies_release_while_the_prunes_of_a_restore_await_a_lease`.
