# A few outages blocked a trainer

**Found by:** a tester of the trainers (a model), as a lead. No release had this bug.

**How it showed:** On real processes with 4 slots and `max_failed_trainings = 6`, two outages of 4 s blocked the trainer until `site clear-alarms`,
and ended the study after 0 of 30 trials. It now completes. At the default of 200, seven outages suffice for 32 slots.

**Cause:** An outage fails the training of every slot, and each counted before the health check had shown the outage.

**Fix:** A failure counts after the health check's epoch, and all failures of one suspension count as one. A cancellation during that epoch still
counts, so the coordinator cannot evade the limit. Every failure keeps its charge.

**Cost:** The limit takes effect one epoch later. The failures of up to `training_slots` trainings that coincide with an outage count as one.

**Still open:** `max_failed_trainings` separate outages block the trainer, after an alarm at a tenth. An outage that ends before the check fails twice
counts once per slot. Both are what a site also observes when a record makes the trainer crash, and this limit alone bounds
[a crash that breaks the device](outage-retry-count.md). Not counting outages would leave that channel unlimited. Withdrawing the count after a
successful retry would do so for a crash that is not deterministic. Privacy takes precedence, so neither was built.

**Test:** `test_outages_do_not_block_the_trainer`, expected to fail at the limit, and
`test_each_outage_counts_as_one_failure_because_a_crash_can_cause_it`.
