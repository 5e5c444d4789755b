# A repair that could not finish took a replica out of the quorum

Found by an independent tester of the archive (a model). With one old entry damaged on all three replicas, the first stayed in its repair
without its etcd member. Stopping another then stopped all writes, although a majority ran. No message named a recovery, and the only documented
one, a restore, loses everything after the backup.

**Cause.** A replica began its repair once another archive was long enough, not once it had the damaged entries.
[The background verification](unread-log-damage.md) made that reachable for entries that nothing needs.

**Fix.** While it still serves, the replica reads all that the repair would copy, with the repair's own function. It stops only if nothing is
missing. Otherwise `/readyz` and its output name the entry and the recovery: a backup replaces one replica's `log.sqlite`, which loses nothing.

The first version searched up to the current end at every retry. A busy leader with an unreadable file then never began its repair, because the others
always lacked its last entry. Its author (a model) found that by reading it again.

**Rejected, not built.** Checking only the first damaged entry misses a second one. Reporting such replicas as ready would hide that no lost disk
can be replaced.

**Cost.** A damaged log is read twice, and the damaged entries are fetched twice.

**Limit.** A copy that is lost between the check and the repair still leaves the replica waiting, with the same hint.

**Tests.** `test_a_leader_starts_its_repair_although_the_other_archives_always_lag` and
`test_replicas_without_a_copy_of_an_entry_serve_until_a_backup_supplies_it`.
