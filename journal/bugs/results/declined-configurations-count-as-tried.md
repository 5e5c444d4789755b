# A discrete study never trained the configurations that the sites had declined

**Found by:** an independent tester of the cluster (a model), with real processes.

**How it showed:** During a trainer outage of 10 s, the sites declined 3 of 8 configurations. The study ended as `space_exhausted` without them, with 0.40 instead of 0.63.

**Cause:** Declined evaluations close as cancelled, and `_select_untried` repeated only abandoned ones. The rules for enqueued configurations and the baseline had both outcomes.

**Fix:** It repeats both. That cannot loop on one configuration, since a site that refuses only some settings reports a failure.

**Test:** `test_a_discrete_study_retries_the_configurations_that_the_sites_declined`. The tester's script passes.
