# A refused connection made the next attempt a retry

**Found by:** a tester of the clients (a model), as a lead. No release had this bug.

**How it showed:** With one replica down, a refused `enqueue` said that an earlier attempt may still take effect, although none had been sent.
By the same cause, a refused `pause` or `extend` would be logged, and raise the study's revision.

**Cause:** [The client marked a retry](../interfaces/late-request.md) after every unavailable replica.

**Fix:** An attempt that could not connect does not count. All changes are POST requests, which aiohttp never sends again by itself.

**Cost:** None.

**Test:** `test_a_refused_connection_is_no_earlier_attempt`.
