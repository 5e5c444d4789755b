# One closed connection stopped the other sites' releases for 5 s

**Found by:** a maintainer (a model), who ran an independent tester's case for the rate limits again after the other fixes.

**How it showed:** The gateway closed a flooding site's connection, as it should. The K other sites then had no release for 5.2 to
5.9 s, also in the control. 0.3.0 had 0.5 s there.

**Cause:** The fix of a [failing seed](../testing/failing-seeds.md) made `may_be_cut` include every site whose connection had closed.
With few spare sites, the planner then waits up to 5 s for such a site, after any ordinary stop of an agent.

**Failed attempt:** Undoing that fix removed the gap, but seed 7003301 failed again.

**Fix:** A closed connection counts only if the site had gone silent before. Seed 5081, which broke P4, passes too.

The step that answers `Hello` also marked the site, which was not synchronized yet, and a close before the next step kept that mark.
`Sync` clears it.

**Cost:** As in 0.3.0, a round can be planned without a stopped agent that would have returned within 5 s.

**Tests:** `test_a_site_that_disconnects_right_after_its_handshake_does_not_count_as_cut`,
`test_a_closed_connection_does_not_delay_the_releases_of_exactly_k_other_sites`, and seeds 5081 and 7003301 of
`test_a_schedule_keeps_p4_without_a_stall`.
