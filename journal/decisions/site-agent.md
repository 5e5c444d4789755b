# The site agent's I/O shell

Figures are from `python benchmarks/site_agent.py`, on a shared 32-core machine with a load average
of about 20. Variants alternate, three runs each. A second run at a load of 80 to 200 was up to 40% slower.

## Starting a Python trainer

journal/decisions/trainer-processes.md replaces the default that this section chose.

An early rung of a small model trains for milliseconds, and importing scikit-learn takes over a second.

| Option | One epoch of the digits trainer | Verdict |
|---|---|---|
| Import for each training (`preload = false`) | 1.44, 1.57, 1.50 s | Kept for imports that start CUDA or threads |
| Import once per slot, fork for each training | 0.066, 0.052, 0.056 s | Default |
| One long-lived worker per slot | about 0.02 s of CPU, measured in-process only | Not built |

The long-lived worker has to be killed to stop a training. A slow site is cancelled on many rungs,
would pay the import each time, and would fall further behind. A fork costs about 25 ms, nearly all
page faults. `gc.freeze()` before forking saved 3 ms of 49, within the noise, so it is not used.

The same runner process execs commands, because it also solves the orphan problem: when the agent is
killed, the runner sees its socket close and kills the training's process group.

A training works on a copy of the last checkpoint. Training in place would save the copy, but
cancellation is routine, and a half-written checkpoint would then cost every later rung of the trial.

## Keepalives on a congested link

aiohttp resets its heartbeat on any inbound byte, so a long download is safe. A long upload is not: the
ping queues behind it, and the replica, which is receiving, has no reason to ping. A test that uploads
for 8.4 s at 2 Mbit/s against a 6 s timeout lost its connection. A longer timeout would also slow the
detection of dead links. Instead the agent sends a ping after each 128 KiB, and the pongs show progress.
The test fails with that ping removed. One message that alone takes over 30 s still ends the connection.

## The ledger

Writes run in one thread per agent. An fsync took 1 ms here, and an inline write would be simpler, but a
slow disk would then stall keepalives, and every other agent in the same event loop. The price is that a
connection can be replaced during a write, so messages are bound to their connection's outbox first.

`strace` confirmed what the code assumes of SQLite in WAL mode: one `fdatasync` for a durable append,
none for an append of scores, and one for a durable append without entries, which needs a dummy update.

| Restoring a ledger of 296,000 evaluations (24 MiB, synthetic, 16,000 open) | Seconds |
|---|---|
| From all entries | 1.27, 2.06, 1.14 |
| From the checkpoint and the 1,840 entries after it (the limit is 2,000) | 0.20, 0.22, 0.20 |

## Idle cost

An idle agent with one replica has 80 MiB resident and uses 1.8 ms of CPU a minute. Imports alone are
66 MiB, of which 28 MiB are shared file pages. The status command reads a file that the agent rewrites
only after a change. A Unix socket would avoid the file, but its path is limited to 107 bytes.

## A study's score range

The first rule was that the study's range must contain the trainer's, since a narrower range raises
the sensitivity above what is charged. A much wider range is also harmful: it maps every score to a known
constant, which exposes the offsets of fallback rounds. The ranges must now be equal.
