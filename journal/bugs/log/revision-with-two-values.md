# One revision of a study had two values

**Found by** two independent testers, of the request history and of the cluster (models). A follower returned an extension's `max_epochs` with the previous `revision`.

**Cause.** A command's effect and its revision were two records, and a follower answers reads between any two.

**Fix.** `StudyStateChanged` and `StudyExtended` have the command's digest, and raise the revision. `CommandAccepted` remains for commands without an effect.
Applying both records under one lock was rejected: a page of the log or an etcd transaction can end between them, and a failover can then lose the second.

**Cost.** An optional field in two records, and one record fewer per change.

**Test.** `test_every_log_prefix_has_one_value_per_revision`.
