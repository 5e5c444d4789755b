# Slow disks: Raft's election timeout

## Problem

[A majority with syncs of 1 s had no leader](../bugs/log/slow-majority-has-no-leader.md). etcd reads its election timeout only at its start, and has no request that starts an election.

| Option | Result |
|---|---|
| Always a timeout of seconds | Not built. Every failover of Raft's leader would take that long, instead of 0.7 s |
| An option | Not built. A disk becomes slow without notice |
| Restart the members as soon as the syncs are slow | Measured as "eager". It stops the log at syncs that Raft still tolerates |
| **Restart a member once the syncs are slow and it has no leader** | Chosen |

Each replica times the syncs of its generation, which it writes twice a second anyway, and reports the lower of its last two samples. The timeout follows the slowest disk of the fastest majority,
so one slow disk of three changes nothing, except that [its member does not lead Raft](../bugs/log/slow-member-keeps-raft-leadership.md). The timeouts of requests and heartbeats grow by as much. A commit of etcd's database blocks its requests for two syncs, so
commits and compactions become rarer too. A member starts with the [longest timeout of the last minute](../bugs/log/varying-syncs-restart-members.md). Once that has fallen by two steps, the members restart one at a time.

## Measurements

Three stores in one process append 10 kB at a time. From time 0, seccomp delays every sync. One run each, on a loaded machine with etcd 3.4.23.

| Sync | Replicas | Policy | Appends | Median | Longest gap |
|---|---|---|---|---|---|
| 0.4 s | 3 | Chosen, which restarted nothing | 62 in 100 s | 1.7 s | 3.1 s |
| 0.4 s | 3 | Eager | 74 in 100 s | 1.1 s | 9.5 s |
| 1 s | 3 | Chosen | 25 in 100 s | 2.5 s | 31 s |
| 1 s | 3 | Eager | 25 in 100 s | 2.2 s | 30 s |
| 2 s | 2 | Chosen | 14 in 150 s | 5.7 s | 65 s |
| 2 s | 2 | Eager | 16 in 150 s | 4.2 s | 66 s |

The gap occurs once: about 7 syncs to measure, and the rest for etcd's start, the election and the new term. The return to 0.4 s kept the term, and delayed one append by 1.8 s.

## Wrong guesses

- Equally slow members do not always lose their leader. One run with three syncs of 1 s kept a Raft leader without a restart, and needed only the longer request timeouts.
- Restarts in the order of the names first overlapped, because both members decided before either had seen the other's status. Each now waits 2 s.

## Limits

A deadline that is shorter than the gap is still missed. A follower forwards an API request for only 2.5 s, so with syncs of 1 s it mostly answers 503, and the client goes on to the leader.
