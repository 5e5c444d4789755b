# Acknowledged repeats were dropped

**Found by:** three independent testers (models).

**How it showed:** After an outage, or behind another study's trainings, `confirm --repeats` completed with too few confirmations. The same
request then did nothing.

**Cause:** The timeout after `max_seconds` applied to repeats. Their budget replaced only two. A request was compared with the previous
request, and not with the releases.

**Fix:** Repeats ignore `max_seconds`. A request counts the confirmations that are missing, and reserves three attempts for each if the
budget allows it. The notice counts those that are still missing. The test with random commands then showed that `extend` silently displaced
running repeats, so it is refused until they end.

**Cost:** Running repeats reserve up to three times their cost.

**Test:** `test_repeats_wait_for_slots_after_max_seconds`, `test_repeats_outlast_an_outage_that_costs_their_budget`,
`test_missing_repeats_are_named_and_the_same_request_runs_them`.
