# One slow disk of three stopped the log after a restart of the leader

Found by an independent tester of the fix for [slow majorities](slow-majority-has-no-leader.md) (a model). A follower's syncs took 1 s, and the leader was killed and started again 3 s later. No command was acknowledged for 43 s, then for 16 s, until the disk recovered. 0.5.0 served again as soon as the killed replica was back.

**Cause.** During the outage the fast survivor restarted its member with an election timeout of 6.4 s. The slow member, still at 0.4 s, campaigned first and won. Raft normally deposes such a leader, but a member refuses votes for as long as its own timeout after each heartbeat. So the two fast members could not elect one of themselves, and their requests had the short timeouts again.

**Fix.** A replica whose syncs take over 0.25 s, and four times as long as a majority's, asks its member to transfer Raft's leadership to the member of that majority that has applied the most. In the same scenario, a new term began 2 to 3 s after the killed replica's member had started, with syncs of 1 s and of 2 s. It costs up to ten local requests a second while a disk is slow.

**Not built.** Restarting the fast member at once with 0.4 s would also depose the slow one, but disks that alternate between slow and fast would then stop the log each time.

**Also found in those runs.**

- Two members restarted 0.5 s apart at the return to 0.4 s. The first had withdrawn `has_pending_restart` before the second had probed it again. It now keeps that flag until its new process has a leader.
- While a sync hung for 30 s, the replica reported that "the last sync of its disk took 0.01 s". It now reports the disk first.

**Tests.** The last three of `tests/store/test_slow_disks.py`.
