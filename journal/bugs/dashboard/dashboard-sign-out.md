# Signing out left the other replicas signed in

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** After signing out, the browser's back button led to another replica's live dashboard.

**Cause.** Each replica is an origin with its own copy of the token.

**Fix.** Signing out opens a small window that visits each other replica, and deletes its copy. The form names any replica that
did not confirm. The failover link moves the token instead of copying it, since its origin is down. A page from the back/forward
cache checks its token again.

**Rejected.** Hidden frames get partitioned storage. A chain of redirects ends at the first unreachable replica.

**Cost.** A brief window. A link that was opened at a replica that is down at sign-out needs a sign-out of its own.

**A replica that is down** now has a service worker, which serves only its sign-out page. Browsers register one only with a trusted certificate, so the cost above
remains for a browser that has not imported `ca.pem`. `sessionStorage` would have left the token in the tab, and revocable sessions need a viewer's writes to the log.
The test is `test_signing_out_ends_the_session_at_a_replica_that_is_down`.

**Test.** `test_signing_out_ends_the_session_at_every_replica` in `tests/api/test_dashboard.py`.

**Without `ca.pem`**, the last page of a replica now deletes the token when it closes or leaves that origin, so nothing is left to reach. Each page has a key in `localStorage`, and `pageswap` tells a reload from leaving.
A token in `sessionStorage` with a broadcast lost on paper, since a discarded tab would miss the sign-out even at a running replica. The cost: such a browser needs the link again after its last tab closes,
or after a reload if it has no `pageswap`. The test of the same name in `tests/api/test_dashboard.py` is the original one.
A tester (a model) then showed that a killed tab's key stayed, so no later tab was the last. Each page now also holds a Web Lock, and the next page removes the keys without one, and the token if no other is left.
A tab that is still open at the down replica, or was killed with no page there since, stays signed in: other origins cannot reach it without a window of that origin. The form names that replica, and
`test_signing_out_ends_the_session_of_another_replica_s_tab` has the expected failure.
