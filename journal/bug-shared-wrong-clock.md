# Replicas with one wrong time source abandoned open evaluations

Found by an independent tester of host faults (a model). The clocks of all replicas stepped by two hours, in either direction, and those of all
eight sites stayed right. The running term ignored that. After a restart, both open evaluations were abandoned 23 s into deadlines of 75 s.
Meanwhile a study's `progress` was 0.99 instead of 0.08.

**Cause.** [An unconfirmed time](bug-minority-clock-moves-time.md) followed most clocks that the leader could read, and before the sites reconnect,
those are the other replicas'. The API subtracted the log's times from the wall clock.

**Fix.** An unconfirmed time jumps only if the connected sites' median supports it too. Without a site it waits, as that of a single replica
already did: nothing can be released then. The leader's API uses the term's clock, and a follower's the time of most machines.

**Rejected, not built.** Moving open deadlines with every unconfirmed jump would release evaluations late after a real outage.

**Cost.** After an outage of all replicas of over 60 s, expired evaluations stay open until the first site or command arrives.

## Open: an error below 60 s

With +55 s on the only replica, or on all, a new term still takes the error for elapsed time, as does a follower's `progress`. A site reads its clock before a handshake that can
take 20 s, so its reading is an unknown 0 to 20 s early. A tolerance below that would set a right clock back and release evaluations late, and any
tolerance above it leaves errors that exceed the default `deadline_base_seconds`. A fix needs a second reading of most sites' clocks before a
term's first step, and a rule for when they never come. It was not built.

**Tests.** `test_progress_follows_the_log_time_instead_of_the_wall_clock` and
`test_a_deadline_expires_in_a_restart_only_if_the_sites_clocks_show_it`, whose case with an error of 55 s is expected to fail.
