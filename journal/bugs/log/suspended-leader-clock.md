# The log's time fell behind in a suspension

Found by an independent tester of the core (a model). After the leader's machine was suspended for 70 s, a new study was dated
70 s early, and reached `max_seconds` at the next term.

Linux's monotonic clock omits a suspension. The term's clock and the sites' offsets now use `CLOCK_BOOTTIME`.

## A hypervisor's pause

Another tester (a model) showed that a pause which stops that clock too had the same effect. The comparison with other machines corrected only a lag
above 60 s, and the sites' readings, which are offsets from the same clock, lagged with it.

**Fix.** Before each step, the leader looks for a forward step of its wall clock. It then reads the sites' clocks again with a ping, and follows the
step if their clocks have moved too. A step of over 60 s only makes the time unconfirmed, so that it still needs a majority of all machines.

| Attempt | Result |
|---|---|
| Follow every step of the local wall clock below 60 s | Not built: one wrong clock would then end studies and abandon evaluations |
| Compare each site's answer with the reading of its current connection | After a pause of 45 s the sites had reconnected, so that their clocks showed no step |
| Compare it with the site's first reading since the previous check | Kept |
| Count the step as elapsed time | A third tester (a model) let NTP step the clock 8 s after the pause. Evaluations that had opened in between were abandoned |
| Move open deadlines with the step, and add no running time | Kept |

On real processes, with the replicas stopped and their monotonic clocks set back by the pause, a later study with `max_seconds = 30` ended
after 12 s. It now ends after 30 to 31 s, with pauses of 45 and 70 s, and with one or three replicas.

**Cost.** No step runs for 1.5 s after a forward step of the wall clock. Sites add their time to the pong of one kind of ping.

**Open.** An evaluation that was open during the pause can be released after its deadline in real time. Until the wall clock steps, no local clock
shows the pause, and afterwards none shows when it was. `test_a_pause_counts_only_for_what_was_open_in_it` has both histories, and that one
is expected to fail.

**Why no fix is complete.** Whatever clocks the leader reads, local or remote, it reads a last one before it commits a release. Take a run
that releases on time, and pause the replicas' machines after that reading, until after the deadline. They resume with the same memory, disks and
local clocks, so they commit, and the release is late. Checking again after the commit only moves that instant to just before the answer leaves.
A reading of the sites' clocks before each release would shrink the interval from the whole deadline to the commit. It was not built, because it adds a
round trip to every round. A majority on other hosts bounds the delay: it replaces a leader that is paused for about 1 s, and the late append fails.

## A new leader's clock

The third tester also failed over to a replica that was 30 s ahead, which is within the tolerance. The new term jumped, and abandoned the open
evaluations. The leader now takes the replica's clock that is nearest to the median of all machines. The median itself would be early, because
a site reads its clock before the handshake. A single replica that restarts with such an error still follows it.

Tests: `test_a_new_leader_takes_the_replica_clock_that_most_machines_support`,
`test_the_log_time_includes_a_suspension_of_the_machine`, `test_only_a_pause_of_the_machine_moves_the_log_time_with_the_wall_clock` and
`test_a_site_that_reconnects_before_the_wall_clock_steps_confirms_the_pause`.

**Later.** A [new design](../../decisions/log-time.md) replaced this, and closed what was open.
