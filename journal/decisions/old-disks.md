# Old disks: who may vote, and who may release

## Problem

On real processes, a replica on an old disk formed a majority with a lagging one. 105 of 169 entries were lost, and an acknowledged `cancel`
reverted. It was enough that the replica with the whole log started 2 s late. With K = 4 of 8, a rollback of all replicas changed 11 of 17
releases. Both had been [called](../bugs/log/unknown-rollback.md) [unfixable](../bugs/log/rollback-repeats-release.md), because a rollback
looks like a power cut, in which P4 demands progress. That argument only shows that one promise must yield. We chose P4.

## The rules

A disk is *verified* once its replica has caught up with a leader. A *restart marker* outside the data directory keeps that across a restart of the
process: it has the boot id, the inode and change time of `log.lock`, and the last log index and generation.

1. An unverified etcd member starts only (a) after a quorum without it has committed a write, or (b) when all replicas report, and none knows a later
   generation of its disk. Under (b), the admitted members and then the longest archives form the first quorum. An old or empty one rejoins as a learner.
2. A leader that sees no verified majority first logs `RollbackSuspected`. It then synchronizes no site until fewer than K active sites are unchecked,
   in each roster since that record. A check compares the site's position and locks with the log. One contradiction makes the log a restored one.
3. An unverified replica answers no stale read.

## Safety argument

*Assume* that no machine's memory is restored, that no copy of a directory has run elsewhere, and that a `log confirm` is true.

**No committed entry is lost, if a minority of disks is.** Raft is safe if no entry depends on a voter that has forgotten it. A verified member has
forgotten nothing: its marker is from this boot, and a copy changes the lock file or lowers a counter. Under 1a, the majority that committed the write
has every earlier entry, and lacks this member, so what the member forgot no longer matters. Under 1b, each committed entry was on a majority, and so is on
an intact disk X, which reports. X was running with the old disk's replica when that acknowledged the entry, so X knows a later generation, and the member rejoins.

*The gap:* generations reach X within about a second, and only if it reaches that replica. Otherwise, as for a copy from the last second before the crash, the order of 1b takes over: the first quorum
has the longest archive, and its leader needs every vote of that quorum. What remains is a host snapshot from about the last 0.1 s, whose later entries no other
archive has, together with a lagging third replica. The order also ends after 10 s without a quorum.

**No release repeats, however many disks are old.** A verified majority has every committed entry. Otherwise rule 2 applies. A lost release was
confirmed by K sites, each of which had first synced a lock. Fewer than K are unchecked, so one of them is checked, and shows that lock or a later
position. Either the log has that commit, and its total cannot change, or the leader logs a restore, after which trials have new numbers.
This needs intact ledgers. An empty one counts only if the log has no release of its site. A site with a replaced key keeps its ledger, and so [counts for its earlier entries](../bugs/log/replaced-keys-block-check.md).
For roster versions that only lost entries had, it [checks the union](../bugs/log/empty-start-repeats.md) of the rosters around them.
A leader with a new roster synchronizes sites before the check, but only to finish committed rounds, whose totals cannot change. It first aborts the planned ones, [which the review found missing](protocol-review.md).

## Options

| Option | Result |
|---|---|
| Sites witness the head: n - K + 1 of them store each entry's hash before it is revealed, unless every replica has it | Not built. It keeps P4 after any reboot. But with one replica down, each message that follows a record waits a further round trip, 0.6 s on the brief's links, which includes every failover. No command could be acknowledged without sites. With all replicas up, each append would await the followers' archives, which poll every 0.1 s. And Raft elects before any site is heard, so the absent member's tail needs a second recovery path |
| The same, with witnesses only for commands | Not built. A decision that few sites have seen can still be lost, against P3 |
| Sites witness only the set of replicas in sync | Not built. A follower's death would stall appends for a timeout and a round trip |
| Always wait for all replicas | Sound, but two crashed processes of which one returns would stop a cluster whose majority is intact. So would a service restart while one replica is down |
| **Wait, unless a marker verifies the disk** | Chosen. P4 yields only after a reboot or a copy, while another replica is absent and the rest have no quorum |
| A marker inside the directory (inode, change time) | A file system snapshot preserves both, and `rsync` skips an unchanged file |
| Small K: confirmations from a fixed committee of 2K - c - 1 sites | Not built. P4 would need K *of the committee* at all times, not only after a reboot |
| Small K: go on with K sites, end the unfinished trials, and number new ones from a fresh range | Not built. Without a new roster, only a clock can give a range that no lost history had. It would also end trials after an honest power cut |
| **Small K: wait for n - K + 1 sites** | Chosen. At the default K that is fewer than K, so it delays nothing but the committed rounds, by one round trip |

The ways forward are `log confirm` for a replica that is gone, and `log restore` for sites that are. A confirmed disk still counts as unverified for
rule 2, so even a wrong confirmation repeats no release.

A first start on empty disks skips rule 2: a consortium with K = 60 must be able to begin with 60 sites. After the loss of *all* disks, `log restore` remains the
operator's duty, and only the sites' reports detect its omission.

**Memory snapshots** restore the marker with the disk, and the process never restarts, so no start rule runs. The same holds for a container checkpoint. Only a
counter outside the snapshot could show them, on another machine or in the hypervisor. The comparison of the logs, and the reports of more than c sites, therefore stay as detection. The comparison of
etcd's *members* (a read-back of each claim, and the replacement of a diverged member) is deleted: it had caused [two](../bugs/log/diverged-remote-member.md)
[bugs](../bugs/log/unconfirmed-term-delays-failover.md), and its case now needs a memory snapshot or a wrong confirmation.

## What no rule can remove

Each pair of histories is equal at every replica and site that responds, if none of those sites has seen a lost entry. Any rule then treats both alike, and [chooses between P3 and P4](review-of-impossibility-arguments.md).

| Harmless history | Harmful history | Choice, and its expected-failure test |
|---|---|---|
| r0 reboots while r2 is gone | r0 and r2 commit while r1 is cut off, and r0 returns on a copy from before that | Wait: `test_a_rebooted_replica_starts_while_another_is_absent` |
| The same, with a true `log confirm` | The same, with a wrong one, or with a memory snapshot or a stale marker in its place | Start: `test_a_wrongly_confirmed_disk_loses_no_entry` |
| All replicas reboot, and K sites are absent | Those sites have confirmed a release that the disks have lost | Wait: `test_k_sites_continue_an_intact_log_after_a_reboot` |

The first row holds while r0 may commit with r2 alone. Removing a long-absent member from etcd would end that, but its return could then no longer replace a failed replica, and no `log confirm`
would help. It was not built. A restore of only `etcd/data` is not such a pair, and [is repaired](../bugs/log/restored-etcd-data.md).

## Wrong guesses

- The marker was first only in the temporary directory. The example unit's `PrivateTmp` empties that at each restart, so `$RUNTIME_DIRECTORY` comes first.
- The first seeded test passed with rule 1 removed, because its one random cycle missed the dangerous order. Every third cycle is now that order, and the test
  fails without the rule, with 3 and with 5 replicas.
- Two reproduction scripts demanded the unsafe step in their setup: that the rolled-back majority serves, and that the four sites release again. No rule that waits can
  pass them unchanged.

## Measurements

Before and after this change alone, alternately, on 4 cores of a machine whose disk other jobs shared. The campaigns are `small_cluster.toml` with half
the trials and 600 ms round trips: 24 sites, three replicas, seeds 21 to 23.

| | Before | After |
|---|---|---|
| Append of 20 to 150 kB, p50 of 7 runs | 7.7 to 30 ms, median 8.4 | 7.1 to 11.1 ms, median 10.1 |
| Store failover (kill, pause, isolation), 18 each | median 0.69 s, worst 5.09 | median 0.69 s, worst 1.15 |
| Campaign with all replicas | 41.7, 48.2, 51.0 s | 41.4, 41.7, 61.1 s |
| Campaign whose leader is killed, and stays down | 41.9, 47.6, 50.2 s | 46.3, 46.8, 51.3 s |
| Its failover, until sites have a decision | 2.43, 2.62, 2.40 s | 2.38, 2.48, 2.64 s |
| The same after a power loss of all replicas (after: as a reboot) | 8.1, 8.4, 9.0 s | 10.5, 7.5, 7.7 s |
| Campaign with that power loss | 52.1, 56.5, 61.0 s | 74.2, 47.4, 69.6 s |

No run broke a promise. The slowest run with a power loss abandoned 21 evaluations, excused as `no_majority`; the others abandoned none. The append's difference
is within the noise: without the marker's write, its p50 was 6.8 to 13.7 ms. Nothing was measured at 240 sites.

`DISK_FAULT_SEEDS="11 12 13" DISK_FAULT_CYCLES=7` ran 42 cycles of old and empty disks on 3 and 5 replicas, and lost or changed nothing.

## Next

- A rebooted replica beside an absent one could start without the operator if sites witnessed the head (the first option above).
- After an orderly shutdown it could too, if it had promised the one remaining replica not to vote before it has reported there again. That would not cover a power cut, and would block its restart if the absent replica returns while that one fails.
- When most disks are old or empty and one is complete, the operator still restores. With the check of the sites, a new cluster could continue that archive without a new roster.
