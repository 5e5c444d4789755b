# A replica's reactions to faults at 0.5.0

[The runtime](replica-runtime.md), [handovers](leader-handover.md) and [log time](log-time.md) have the reasons. The [manual](../../docs/explanation-architecture.md#replication) has what an operator needs.

## Appends and leadership

An append is one etcd transaction that compares the leader's term and the log's last index and hash. A deposed leader's append
fails, however late it arrives. The leader keeps deciding while an append is in flight. Messages and answers leave in order, once
every record before them is committed and the term is confirmed.

A replica that has applied the whole log becomes leader by a compare-and-swap of the term.
Timeouts decide only when it tries; no clock affects safety.
A leader [hands over](../../docs/explanation-architecture.md#scheduling) to a replica that reaches more of the sites it needs. Each repeated handover doubles that delay, up to 60 s, unless the
leader has had K sites for 3 s and then reaches under half as many.

| Event | Result |
|---|---|
| The leader is killed, paused or isolated | Another replica leads after about 1 s |
| The leader shuts down | Another replica leads at once |
| Too few sites reach the leader, and enough reach another replica | That replica leads after about 1 s, or a few seconds if packets are dropped silently |
| Only the leader's etcd member fails, or is slow | The leader uses another member |
| The leader's event loop, steps or disk are blocked, or etcd has no quorum, for 5 s | The leader ends its term |
| A worker process is killed, hangs for 5 s, or computes one answer for 600 s | It is replaced. A gateway worker's sites count as lost after 2 s |
| A request raises an exception before it changes the state | It gets status 500 |
| One study's state raises an exception | That study ends as `failed`, and its notice names the cause |
| Any other exception in a term, or a damaged cache | The replica ends its term, and reloads its state from the log |
| A disk is full | That replica exits with the cause. Free space and start it again |
| etcd exceeds its quota | The replicas compact and defragment it, and clear the alarm |

A replica is *ready* while it could stand in for another: its member votes, its disk is verified, etcd has space, its disk and its gateway respond, no damage
to its log is known, and it applies entries within 2 s.

A study's search only advises the leader, so it needs no consensus. The followers run the searches, and their fitted models
survive a failover. If a follower fails, the leader runs its searches after at most 2 s.

## Clocks

Deadlines, leases and `max_seconds` use the *log's time*, which never decreases. Within a term it advances with the leader's monotonic
clock. The leader logs its wall clock only so that the API can show dates.

Followers and sites count on from the last log time that they saw, with their own monotonic clocks. A new leader starts at
its own count. Once K sites have reported theirs, it advances to the time that most of them, and more than c, have reached. The same
reports reveal a hypervisor's pause of the leader. The wall clock adds at most 1 s or the duration of a handshake, unless nearly all sites have restarted too.

An outage counts towards deadlines, but not towards `max_seconds`. A restart of all replicas can omit the last 30 s of a study's running time.

## A damaged log

Every read of `log.sqlite` is verified. With several replicas, each also reads the whole file at its start and every 6 hours.
A replica rebuilds a damaged file from its intact entries and the other archives, even damaged ones, and keeps the old file in `damaged-log/`.

The repair stops its etcd member. If it can still open and write the file, the replica therefore waits until the others have a quorum without it and a copy of each
damaged entry. Meanwhile it reads those entries from them. An entry without an intact copy [needs a backup](../../docs/how-to-operate.md#recover-a-damaged-entry).

A single replica exits if its log is damaged or ends before the index in `log.head`, and needs a restore.
