# A cut-off site started a pruned trial

Found by an independent tester of the core (a model), with real processes, in three forms. A site with stalled links started a queued training
2 s after its prune. A disconnected site retried a failed training 20 s after it. A second tester suspended a site for 40 s,
which then started the trial 38 s after it.

## Causes

The leader pruned without regard to leases. Only the core's queue checked the lease: not a retry, a missed rung or the back end's
queue. And the lease ran on the monotonic clock, which omits a suspension.

## Fix

- The agent asks `SiteCore.may_call_trainer` before it writes a request to the runner, and again after the trainer's import: with only the
  first check, a tester's import of 9 s led to a call 4 s after the prune. That needs the lease, and a trial whose
  release the site has not seen. A refused call returns to the back end's queue with its attempt count. Waiting in the slot
  was rejected: the wait would have counted as a hang, which is charged.
- A grant follows the announcement of every earlier release. So a prune waits only for earlier grants: until their sites have answered a later
  barrier, or for 15.5 s. A new leader assumes a grant to every known site at its start, and compares no clocks of different machines.
- A new session does not acknowledge for its predecessor, which can be a disconnected agent beside its standby. A new leader
  finds the latest such change in the log.
- The site's clock advances like the boot clock or the wall clock, whichever has advanced more.

## Cost

A trainer call starts up to 10 ms later. A prune comes at least a round trip after its release. After a site's outage or restart, or a failover with an absent site, prunes and
the ends of studies wait up to 15.5 s. The checker reports no stall for that wait: only after a study's last evaluation, while it
has undecided trials, within one lease, and if a site was unreachable within the last lease, or had restarted before a failover within it.

## Not covered

A virtual machine whose two clocks both stand still in a pause.

Tests: `tests/virtual/test_prunes.py` and `tests/site/test_trainer_lease.py`. The checker reports any start after a prune.
