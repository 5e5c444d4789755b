# A leader that lacked sites for its check of the log never handed over

Found by an independent tester of the core (a model). After a reboot at K = 4 of 12, the leader reached 8 sites and needed 9. Both followers reached all 12.

**Cause.** A leader with K sites and a margin had the highest priority, whatever the check needed.

**Fix.** While a rollback is suspected, its count of sites matters, as a follower's does.

**Cost.** The next leader repeats the check, which takes one round trip.

**Test.** `test_more_sites_outrank_a_leader_that_awaits_sites_for_its_check_of_the_log`.
