# A leader without progress kept its term

Found by an independent tester who followed up earlier leads (a model). With a hung disk, or a frozen gateway worker, the leader kept
sending heartbeats while nothing was served.

## Cause

Heartbeats showed only that the event loop ran.

## Fix

A leader resigns, and is no candidate, while an operation on its log file has taken over 5 s. It ends its term after 5 s without a step.
Every replica probes its gateway workers: after 2 s their sites count as unresponsive, which moves the leadership, and after 5 s the process
is replaced. These count probes, not time, so that a suspended machine blames no worker.

## Cost

If all disks stall for 5 s, nobody leads until one recovers.

## Tests

`test_a_leader_whose_disk_hangs_is_replaced` and `tests/coordinator/test_stalls.py`
