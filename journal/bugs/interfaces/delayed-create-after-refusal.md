# A delayed `create` or `enqueue` could succeed after its retry was refused

**Found by** reading (a model), when the other commands got `expected_revision`. The client said so in its error, and the user could not learn the outcome.

**Cause.** These commands, and an external request, have no revision that a refusal could raise. A `create` has no study either.

**Fix.** The client gives each such call a random `request_id`. The leader logs the refusal of a retry as `RequestRefused`, and refuses any later copy with that id and user.

**Cost.** One record per refused retry, and up to 10,000 digests in the state. An attempt that preceded the refusal has still taken effect, which the error says.

**Tests.** `test_a_refused_retry_of_enqueue_applies_to_its_first_attempt` and its twin for `create`.
