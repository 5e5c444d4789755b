# Faults that operators cause: leadership, fencing, readiness, clocks and etcd

## Which replica leads

**Problem.** A leader without K sites could not tell whether the sites or its own link were down. It resigned either
way, after terms that doubled from 8 to 60 s. A replica that was cut off from the sites therefore led for up to 60 s.

| Option | Result |
|---|---|
| Shorter terms | An outage of the sites causes an election every few seconds, and each reloads a snapshot |
| Count open connections | A firewall that drops packets leaves them open for 45 s |
| The leader asks the followers to probe when it lacks sites | It does not stop a cut-off follower from winning after the leader's death |
| **Every replica pings silent sites, and publishes a priority** | Chosen. No election happens unless it helps |

Only the last was built. Sites with recent traffic already ping every 2 s, so a replica pings after 2.5 s of silence, which adds
no traffic under load. The timeout is 1.25 s, or twice the site's last round trip. Both count ticks of the gateway's loop, so its own
stall expires no site. The priority only delays a claim, by at most 3 s; the compare-and-swap in etcd is unchanged.

One backoff remains. Sites with an older roster disconnect only from the leader, so every follower looks better. The delay
of a resignation doubles while a replica's terms end without K synchronized sites, and resets as soon as one has them.

`benchmarks.network_failover` (12 sites, 50 ms, silently dropped packets), both commits side by side on a machine with a load
average above 80. Seconds from the fault's last action to the first decision after the last election:

| Fault | `cf0e848` | Priorities |
|---|---|---|
| `partial_recovery`, 85 s | 17.5, 1.3, 17.5 | 6.1, 6.2, 5.1 |
| `healed_followers`, 19 s | 4.6, 4.6, 5.4 | 5.7, 4.6, 5.1 |

The old time depends on where in a term the outage ends, and grows to 60 s with the outage's length. The new one is mostly the sites'
reconnection. A shorter ping timeout at the leader would gain about 1.5 s, but a ping queues behind large updates on the leader's
connection only, so congestion would then cause handovers.

## Fenced answers

A command that logged nothing was answered from the leader's memory, so a deposed leader said "paused" about a running
study. Errors and reads had the same fault. Logging a no-op record would grow the log with every dashboard poll. A
linearizable read of the `leader` key writes nothing. A transaction with only a comparison would not do:
`isTxnSerializable` in etcd's `v3_server.go` is true for one without operations, so a lagging member would answer it.

## Ready means voting

A replaced replica follows the log through the other members at once, so it looked healthy while its own member was a
learner. Its own member's word is not enough either: a member that has not applied the promotion asks only the earlier
voters for votes. Readiness therefore needs the member list of every member that responds. With the learner check removed,
`test_each_disk_can_be_replaced_as_soon_as_all_replicas_are_ready` fails.

## A wrong clock

| Option | Why not |
|---|---|
| Refuse a start that is far ahead of the log | An idle or stopped consortium is the normal case of that |
| Count only the time during which a leader runs | Releases would be logged after their real deadline |
| Only correct the log afterwards | Time limits have already ended studies |
| Compare with the other replicas | A single replica has none |

Sites now send their time in the WebSocket handshake, and a term uses the median of all known clocks. Until a second clock is
known, a jump of over an hour is deferred: without sites nothing can be released anyway. A command ends the deferral, because a
new study's time limit would otherwise count from the past. That leaves one way to log a wrong time, from which
`ClockCorrected` recovers. The tolerance is 60 s, because a handshake may take 20 s.

## etcd

- **Versions.** Each member's state file records the version that ran on it, and peers publish theirs. No etcd 3.6 was
  available (conda-forge ends at 3.4.16), so the test uses a script that reports a later version, and the panic was not reproduced.
- **No root role.** `Compact` is not the only request that needs it. `Status`, which the client used as its health probe, does
  in 3.6.0 and from 3.5.28 until a later relaxation (etcd issues 21466 and 21663). External endpoints are now probed with a read under the key
  prefix. The test denies four methods in the channel. One run against a real 3.4.23 with authentication showed what
  that mock had missed: 3.4 denies `Defragment` with the status `UNKNOWN` and the text "auth: permission denied".
- **NOSPACE.** A full etcd elects no leader, so any replica whose request was refused runs the recovery. Trimming is a plain
  `DeleteRange` and no longer fenced: it deletes only what a majority has archived, which is safe from any replica. Without the
  defragmentation the test fails, because the quota is on the file's size.

## Every read of one key was an open range

Under load, one replica of `test_kill_of_all_replicas_...` exited with "the log in etcd does not continue", and another stayed 543
entries behind. The wrong guesses were an etcd fault after SIGKILL and holes from a concurrent compaction; 30 repetitions with six kills each
passed. Commit "Confirm a broken hash chain with a second source before exiting" treated the symptom, and logged the entry. Starting
one replica 7 s late then reproduced it: the page was contiguous, and the invalid entry was one with chunks.

The descriptors use proto2, so `range_end = b""` was sent as a field that is present and empty. etcd reads that as "all keys from this one on".
The read of one chunk therefore returned the whole tail, which made a lagging follower time out and fall further behind. If the chunk had
just been trimmed, the next key's value took its place. The hash chain caught that, so no wrong entry was ever archived. The fault was in
`cf0e848` too. The field is now omitted, and the second source is removed again.
