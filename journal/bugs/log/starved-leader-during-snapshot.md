# A leader was not confirmed during a snapshot of 2,000 studies

**Found** by two runs of a bug script on a loaded machine, whose logs were not kept. The script asks once for `/status`, with a timeout of 1 s.

**Reproduction.** Its three replicas and four sites ran on three cores beside busy processes, while probes timed `/status` and `/healthz`. One run per row:

| Busy processes | Slowest `/status` | The leader |
|---|---|---|
| 2 | 0.6 s | Kept its term |
| 9 | **1.2 s, at the snapshot's start** | Kept its term |
| 18 | 2.8 s, at the snapshot's start | Kept its term |
| 18 | 3.2 s | **Was replaced 40 s before the snapshot**, after 2 s without an answer |

**Cause.** Both explanations occur, and both need a starved process. With a third of a core, the answer misses the script's timeout. With a seventh, a leader can be silent for longer than the 0.6 s after which the others replace it.
A full garbage collection with 2,000 studies takes 0.07 to 0.12 s of CPU time, and holds the interpreter's lock. It took up to 0.62 s there. The run with the replacement had no such probe, so that is the likely pause, but not a proven one.

**Wrong guess.** The snapshot, with its 6,000 synced files per replica, cost no term in any run. It took 24 to 108 s.

**Not changed.** Replacing a leader that does not run is the failure detector's job. The next one answered within 1 s, and a longer timeout would slow every failover.
