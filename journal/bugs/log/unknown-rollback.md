# A rollback that no reachable replica can know of

Found by the author of the log store (a model), in its design. B is down, A's disk is copied, and A and C commit entries. C goes down, and
A restarts on the copy. A and B continue without those entries.

## Why no fix keeps the other promises

Compare a second history, in which all three stop at the time of the copy, C never returns, and A and B restart. Their disks and messages are
equal in both, so they must act alike. In the second, P4 requires that this majority serves. In the first, serving loses entries.

| Attempt | Result |
|---|---|
| Resume only once every replica has answered | Run on the second history: A and B elect no leader while C is down |
| Record the state file's inode, to recognize a copy | Tried on files only, on ext4. It revealed 40 of 40 replaced directories, but only 10 of 20 copies over the existing files, because inodes are reused. A disk or VM snapshot keeps it, and a directory that moved to a new disk would wait for all replicas |
| Ask the sites before the first append | Not built. The only site that saw a decision can be offline, and no site sees a `pause` |
| A counter outside the disk, in a TPM or a service | It would work, but is a new requirement on every host |

What has changed is the detection: C [can no longer lead beside them](two-leaders-after-rollback.md), and exits with its log intact.

## Fixed later

The argument shows that P4 must yield in the second history, not that the first must lose entries. See [old disks](../../decisions/old-disks.md), and
`tests/store/test_old_disks.py`.
