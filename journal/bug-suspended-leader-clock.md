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

On real processes, with the replicas stopped and their monotonic clocks set back by the pause, a later study with `max_seconds = 30` ended
after 12 s. It now ends after 30 to 31 s, with pauses of 45 and 70 s, and with one or three replicas.

**Cost.** No step runs for 1.5 s after a forward step of the wall clock. Sites add their time to the pong of one kind of ping.

**Limits.** If no site or replica answers, a wrong step below 60 s counts as a pause. If the wall clock is corrected only some time after the pause,
the pause also counts for studies that started in between.

Tests: `test_the_log_time_includes_a_suspension_of_the_machine`, `test_only_a_pause_of_the_machine_moves_the_log_time_with_the_wall_clock` and
`test_a_site_that_reconnects_before_the_wall_clock_steps_confirms_the_pause`.
