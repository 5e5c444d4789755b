# Syncs of varying duration restarted the etcd members again and again

Found by an independent tester of the fix for [slow majorities](slow-majority-has-no-leader.md) (a model). Each sync of all three replicas took a random 0.05 to 0.8 s. In two runs the members restarted 8 and 10 times in 50 s, with gaps of 41 and 44 s between acknowledged commands.

**Cause.** The required election timeout followed the last two samples. A member stopped for a timeout of 3.2 s, and a faster sample during the stop made it start with 0.4 s or 1.6 s. A starting member has no leader, so the next slow sample restarted it before it had finished its start. The fix had been measured only with constant delays.

**Fix.** A member starts with the longest timeout that the last minute has needed. One that is only one step short gets eight of its timeouts to find a leader. The same run then had 3 restarts, one per member, and a longest gap of 20 s. 0.5.0 acknowledged nothing for all 50 s. These are single runs on a loaded machine, with a client that gave up after 6 s.

The same rule also lowers the timeout of disks that recover only in part. Before, a member kept 25.6 s for as long as a sync took over 0.25 s.

**Wrong guess.** The first version of the [transfer of Raft's leadership](slow-member-keeps-raft-leadership.md) compared timeouts, so equally slow disks traded the leadership with every sample. It now needs a sync that takes four times as long as a majority's.

**Tests.** `test_varying_syncs_restart_a_member_once` and the three after it in `tests/store/test_slow_disks.py`.
