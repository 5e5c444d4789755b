# One site on the previous roster kept moving the leader

**Found by** an independent tester of the guards (a model).

**Symptom.** With few spare sites, the leader resigned 8 to 11 times in 75 s.

**Cause.** Such a site disconnects only from the leader, whose `Lead` it refuses, so each follower seemed to reach one more site.

**Fix.** The WebSocket handshake names the site's roster. A site with another one does not count towards a replica's election
priority. It stays connected, because it may still help to finish a committed round.

**Cost.** One header.

**Test.** `test_a_site_with_another_roster_raises_no_election_priority` in `tests/coordinator/test_site_limits.py`.
