# A late training's failure went uncharged

**Found by** seed 342 of `test_random_histories_neither_forget_nor_repeat_a_charge`, one of 400, which the author of the budget fixes (a model) ran.
Releases and failures together cost 108% of the site's budget. The releases alone, and the ledger, stayed within it.

**Cause.** A release frees the charge of a site that is still training, and that training goes on for its checkpoint. Other evaluations could take
the freed amount. If the training then failed, the site omitted the charge, although the coordinator sees when a training ends.

**Fix.** After each batch of events, the site cancels the late trainings whose failures its budget and the study's share could no longer pay for.

**Rejected** (not built). Reserving the amount would decline open evaluations for a checkpoint. Charging beyond the budget would only record the overspending.

**Cost.** Near the end of its budget or of a share, a late site can lose a rung's progress, and trains that rung again with the next one.

**Tests.** That seed, `test_a_late_training_runs_only_while_its_failure_is_affordable` and `test_late_training_stops_once_its_freed_charge_is_reused`.
