# A killed agent did not count a failure

**Found by:** a tester of the trainers (a model), as a lead. No release had this bug.

**How it showed:** An agent with `max_failed_trainings = 1` was killed during the health check's epoch that follows a failure. After its restart, the
count was 0 and it served the trainer.

**Cause:** [A failure counts after that epoch](outages-reach-failure-limit.md), and only a `finally` block ensured it.

**Fix:** The health record stores how many failures await that epoch, and the next start counts them.

**Cost:** An optional field, and two more writes per failure. A kill during the detection of an outage counts one failure per slot, as a clean stop does.

**Test:** `test_a_failure_counts_if_the_agent_is_killed_during_the_outage_detection`, with a real agent.

**No bug:** A tester of the models (a model) questioned the count of one per slot. A slot awaits that epoch, so it never has a second uncounted failure.
One per outage would count too few, because the kill precedes the proof of an outage. `test_the_files_of_a_killed_agent_count_the_failures_of_every_slot` has 3 charged failures and a count of 3.
The same reason applies to a SIGTERM during that epoch.
