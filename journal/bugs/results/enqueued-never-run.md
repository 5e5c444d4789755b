# Acknowledged enqueued configurations never ran

**Found by:** an independent tester of the clients (a model), and an independent tester who checked recorded histories (a model).

**How it showed:** Enqueueing right after `create`, or an outage during their first rung, let proposals use up `trial_count`. The study
completed without a notice.

**Cause:** Advice from before the command was opened after it. A configuration counted as done once its trial had started.

**Fix:** An enqueue or extension discards the queued steps and the answer in flight. A configuration is pending until its first rung is
released, for up to three attempts. The notice names those that failed or met a limit, and an extension gives them new attempts.

**Cost:** One more request to the search per command.

**Test:** `test_enqueued_configurations_precede_earlier_advice`, `test_enqueued_configurations_outlast_an_outage`,
`test_each_acknowledged_request_is_carried_out_or_named`.
