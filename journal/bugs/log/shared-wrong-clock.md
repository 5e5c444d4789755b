# Replicas with one wrong time source abandoned open evaluations

Found by an independent tester of host faults (a model). The clocks of all replicas stepped by two hours, in either direction, and those of all
eight sites stayed right. The running term ignored that. After a restart, both open evaluations were abandoned 23 s into deadlines of 75 s.
Meanwhile a study's `progress` was 0.99 instead of 0.08.

**Cause.** [An unconfirmed time](few-clocks-end-study.md) followed most clocks that the leader could read, and before the sites reconnect,
those are the other replicas'. The API subtracted the log's times from the wall clock.

**Fix.** An unconfirmed time jumps only if the connected sites' median supports it too. Without a site it waits, as that of a single replica
already did: nothing can be released then. The leader's API uses the term's clock, and a follower's the time of most machines.

**Rejected, not built.** Moving open deadlines with every unconfirmed jump would release evaluations late after a real outage.

**Cost.** After an outage of all replicas of over 60 s, expired evaluations stay open until the first site or command arrives.

## Open: an error below 60 s

After a step of +55 s on the only replica, or on all, a new term still takes the error for elapsed time, as does a follower's `progress`. A step
of -55 s hides as much of an outage: on real processes, two evaluations with deadlines of 35 s were released after over 42 s, and `max_seconds` had
counted 43 of 85 s.

**Failed attempt.** With `experiments/site_time.patch`, a term's time waits for the first site, and the sites' median overrules a replica that differs
from it by over 5 s. Each cell is one run on real processes, with one replica and eight sites whose clocks are right.

| The replica's clock | Unchanged | Attempt |
|---|---|---|
| Steps by +55 s before a quick restart | Two evaluations are abandoned early (the tester's runs) | Right |
| Is always 55 s ahead, and an outage outlasts the deadlines | Right | Two evaluations are released late |

**Why no rule on these clocks fixes it.** Let the log's last time be T. After a step of +55 s and an instant restart, the replica reads T + 55 and the
sites T. With a constant error of +55 s and an outage of 55 s, the readings are the same. A deadline at T + 40 must stay open in the first
case, and expire in the second. A constant error, as without NTP, seems the more ordinary, so the attempt was not kept.

**Not built.** The log could record how far its time is from the sites' clocks, which separates the two cases. That needs a new field in records and
snapshots, and periodic readings, because a stored reading drifts with the replica's clock. It is still incomplete: until most sites are back, the leader must
believe either a minority of sites or its own clock.

**Tests.** `test_progress_follows_the_log_time_instead_of_the_wall_clock`, `test_a_constant_error_of_the_replica_clock_hides_no_outage` and
`test_a_deadline_expires_in_a_restart_only_if_the_sites_clocks_show_it`, whose two cases with an error of 55 s are expected to fail.

**Later.** A [new design](../../decisions/log-time.md) replaced this, and closed what was open.
