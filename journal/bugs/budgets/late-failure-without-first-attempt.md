# The core left a late failure uncharged unless its first attempt was reported

Seed 5073 showed it in the test suite, after [reserved declines were reconsidered](../rounds/stale-reserved-decline.md): eight contributions and one failure cost a site 107% of its budget. That change only made the site spend its last unit.

**Cause.** A release frees the charge of a site that is still training. If that training then fails, `handle_failed_attempt` charges it again, and `handle_failures` kept only what was still charged, which was nothing.
The real back ends always report a first attempt, so no real agent is known to have overspent. The virtual sites fail without one, and the core's promise must not depend on that.

**Fix.** `handle_failures` charges a released evaluation itself, unless its first attempt has paid.

**Tests.** That seed, and `test_the_failure_of_a_late_training_is_charged_once`.
