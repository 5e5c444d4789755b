# An agent once ended without a log line (not reproduced)

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** Under kills and pauses, a site with mock Slurm commands ended once. Its exit code was not recorded. The times of its files put the end within 1.5 s of a SIGSTOP.

**Cause:** Unknown. A return logs "stopped" and an exception prints an error, which leaves a fatal signal. The kernel's log had no segmentation fault or out-of-memory kill.
Other fault tests shared the machine.

**Attempts:** The same seed, 528 pauses of seconds, and 12,948 mostly of 2 ms at four such sites ended no agent. So there is no test.

**Effect:** That of a kill, from which a restarted agent recovers.
