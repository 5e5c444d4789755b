# An extension found better trials, and kept the former result without a notice

**Found by:** an independent tester of the client (a model), with real processes.

**How it showed:** With under one last rung left of `max_epochs`, `extend --trial-count` ran trials of 0.79 to 0.86, and completed with the earlier 0.64.

**Cause:** The budget reserves only the confirmations that it can afford, and gave the rest to trials. Their lower rungs cannot beat a last-rung confirmation on a rising curve.
An extension's first trials also had no reserve at all, since the earlier confirmations count until one of them has started.

**Fix:** A study that has a confirmation refuses further trials unless `max_epochs` allows another one, and the error names the required value. The first trials leave its epochs.
If an extension still ends without one, as after `cancel`, the notice says so.

**Cost:** Some extensions that 0.3.0 accepted are refused.

**Tests:** `test_an_extension_that_could_not_confirm_its_trials_is_refused`, `test_the_notice_names_the_unconfirmed_trials_of_a_cancelled_extension`. The tester's script passes.
