# Starting an etcd member on an empty or old disk

## Problem

In a prototype, a member that restarted on an old or empty directory voted, and the cluster lost all 50
acknowledged writes in 9 of 9 trials. A replica must tell a first start from a wiped disk, and a restart from a
rollback, with no operator.

## Rollback or restart

Only the last option was built.

| Option | Why not |
|---|---|
| Trust the disk, and rely on etcd's "tocommit is out of range" panic | Only a leader that remembers the member's progress triggers it. In the dangerous case that leader is down. |
| Rejoin at every start | Impossible after a power loss, when no quorum runs. Each ordinary restart would also leave two voters for a while, so a second crash would stop a cluster whose majority is alive. |
| Wait for all replicas, and compare their logs | One dead replica would block a restart, against P4. |
| Count starts, and let the others remember the count | Misses a copy that was taken while the member ran, which is how disk snapshots work. |
| **A generation that advances twice a second, remembered by the others** | Chosen. Costs one small synced file write each time. |

A detected rollback is written to disk at once, because the witness may be gone at the next start. A replica
with an empty or stale disk is no witness. What remains unsafe is in docs/explanation-architecture.md: if nobody
reachable saw the later generation, the history is indistinguishable from a legal one.

## First start or wiped disk

A majority of empty disks is not enough: the silent replica may hold the only copy. So a first start needs all
replicas. etcd's static bootstrap would race with that rule, since a replica that sees one started peer can no
longer tell the two cases apart. Instead one replica founds a cluster of one, and the others use the rejoin
path. No entry is accepted until all of them vote. This takes about 2 s, and every start of a cluster exercises
the recovery code. A restore needs no code of its own: a new cluster continues the longest archive.

Two of etcd's checks did not fit (read in `etcdserver/server.go` of 3.4.23). It promotes a learner at 90% of
the leader's index, so we check the applied index ourselves. Its strict reconfiguration check refuses to add a
learner while any voter is down, which would stop one of five replicas from rejoining, so it is off.

## Evidence

`uv run python -m benchmarks.store faults --repeats 30` wipes, rolls back or restarts one replica under load,
and then kills up to all replicas at random times while it rejoins. In two runs with 55 faults, all 2,093
acknowledged appends reached every archive, and no replica needed help.

- All members voted again after 0.4 to 2.1 s in 46 cases, and after 4.5 to 7.9 s in 9. In the two slow cases
  for which we had etcd's log, the member's first proposal ("publish") was lost and repeated after etcd's own
  timeout.
- One rollback of 8 Raft entries passed the generation check. etcd's panic caught it, and the replica rejoined.

Each of these protections was removed in turn, and a test failed: the generation check, the term comparison of
an append, the recognition of a committed retry, the majority rule for trimming, client certificates on the
archive port, and the parent-death signal.

## Failures that are not corruption

Two failed starts of etcd counted as corruption, whatever the cause. So etcd 3.4 in a cluster of 3.5, or a file without read permission, removed the voter and deleted its data.
Listing more fatal messages would leave the next unknown one destructive. Now only etcd's own errors about its log, snapshots and database lead to a rejoin. An unlisted kind of
corruption stops the replica, and the operator deletes `etcd/`.

The version check also refuses a downgrade before etcd starts; with real 3.5.16 and 3.4.23, no byte of `etcd/` changed. It refuses 3.6 until every member has run 3.5.26, as etcd's
upgrade guide requires. No build of 3.5.26 or 3.6 was available, so that upgrade itself was not run.
