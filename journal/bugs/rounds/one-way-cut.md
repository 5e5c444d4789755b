# A one-way cut behind a proxy took 12 s to notice

Found by an independent tester of the core (a model). A proxy acknowledged and discarded the leader's bytes, and forwarded those of the sites.
Their pings counted as liveness, so the leader stayed for 11.9 s, and an evaluation with 11 ready sites was abandoned.

The gateway counts only what shows that its own bytes arrive. `Ready` and `Decline` do not. Requiring pongs would have failed during a long download, which
a pong waits behind. So a site marks its ping to the leader as unsolicited if no byte has arrived for 1 s. The tester's run then failed over after 3.2 s.

Tests: `test_a_site_that_sends_but_answers_nothing_is_unresponsive` and `test_pings_to_a_leader_whose_bytes_do_not_arrive_say_so`.
