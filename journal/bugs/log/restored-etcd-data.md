# A restore of only `etcd/data` lost committed entries

Found in a review (by a model) of the [rules for old disks](../../decisions/old-disks.md). Release 0.4.0 replaced such a member once it had diverged, and 0.5.0 deleted that code.

**Cause.** The restart marker and the generation describe the files *around* etcd's data. With those intact, the member resumed at once, and could form a quorum with a lagging one.

| Option | Result |
|---|---|
| Bring back 0.4.0's comparison of the members | Not done. It acts after the old member has voted, adds a read of each member to every failover, and had caused two bugs |
| Compare inodes or change times of etcd's files | Not built. An overwrite keeps the inode, and etcd itself changes the times |
| An unsynced copy of the generation | Not built. After a power cut, every member would look restored |
| **A synced copy of the generation in `etcd/data/member/wal/`** | Chosen. The member never starts, so it never votes |

**Fix.** Data whose copy is below `state.json`'s counts as missing, at a start and while the member runs. The member rejoins as a learner. If all replicas have such data,
a new cluster continues the longest archive. Data of 0.5.0 has no copy, and its state expects none.

**Cost.** One more sync twice a second, outside the path of an append. A copy from the last half second before the member stopped still passes, as for a whole disk.

**Tests.** `tests/store/test_restored_etcd_data.py`, which restores real files. The four deleted tests injected answers into the deleted comparison.
