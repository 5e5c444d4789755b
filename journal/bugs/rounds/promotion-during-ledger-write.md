# A promotion during a ledger write blocked the trial at that site

Found by the stall check in `scenarios/faults/replica_loss.toml` on 39bb7f8: site 23 never trained 32 assigned evaluations, although it had free slots. The code is the same in 0.3.0.

**Trace.** After the rollback of its disk, the site accepted about 16,000 evaluations at 66.42 s. While it wrote their charges, an update at 66.46 s promoted some of their trials.
The trainings that started at 66.51 s omit the closed rungs, and the next rungs never started.

`degraded_links` had it at up to 47 of its 48 degraded sites, which read a backlog of updates at once. Each of the 15,946 trainings that never started there
follows an untrained rung, whose promotion arrived within 1.7 s of its assignment.

**Cause.** The agent drops a training whose evaluation has closed during the write, but did not tell the core. For the core, a promoted trial's training goes on,
because the next rung resumes from its checkpoint. So every later rung awaited a result that never came, and the training kept a slot. Only the trial's end or a restart cleared it.
Near K, that can cost the evaluation.

**Fix.** The agent reports the dropped trainings as interrupted.

**The same mistake.** A cancellation during the write, such as a revoked assignment, reached the back end before its training did, so the training ran in a slot that the core counted as free.
The agent now drops those too.

**Tests**, both seen failing: `test_a_trial_that_is_promoted_during_the_ledger_write_trains_its_next_rung` and `test_an_assignment_that_is_revoked_during_the_ledger_write_is_not_trained`.
The seeds cannot find this, because their sites write instantly.

**Real processes.** With 12 sites, K = 4 and 1,500 open trials, the traffic of four sites was delayed once by 8 s. In alternating runs, sites never trained 112 and 210 of their assignments
without the fix, and the checker reported the stall. With it, both counts were 0, without a stall.

**Cost.** None known.

`test_late_training_stops_once_its_freed_charge_is_reused` timed out once meanwhile. It did not await the trainer call, so its release could requeue the evaluation, and then no cancellation was counted.
A pause of 3 s after the release reproduced that without this fix. The test now awaits the call.
