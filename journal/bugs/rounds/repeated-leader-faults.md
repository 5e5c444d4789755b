# Leader faults in a row abandoned an evaluation

Found by an independent tester of the core (a model), who froze each leader just after its plan. Each successor aborted that round and
prepared another, so nothing was ever committed. A deadline of hours had no more room, since it awaited a slow site until its last 12 s.

## Fix

- A new leader asks a planned round's participants to repeat their escrow and submission, and commits after one round trip instead of three. Sites already repeated
  both for a repeated `Open` and `Plan`, so it learns nothing new. One absent participant aborts the round, because the log lacks its escrow. With more than 64 participants that
  is taken to be usual, and the leader does not try.
- The first version routed no shares to the other sites, so that one dropout lost a round of exactly K participants. A tester showed that. The leader routes them
  from the repeated escrows, and continues no round whose session table has changed.
- A long deadline's closing window is a twentieth of it, and a tenth once it has met a failover, up to five windows. A deadline of 20 minutes has all five from its start.
  The first version always took a tenth, and a tester got 8 of 12 sites without any fault. The second widened the window only after a failover, so faults that all fell in the last 12 s of
  hours had only those. The cost now is a site that finishes in the last twentieth, and at most the last minute.

## What cannot be met

At a round trip of 0.6 s, replacing a frozen leader takes 0.7 s, its commit 0.6 s more, and a release after a further fault 1.2 s. If no term in the
closing window lasts that long, nothing is released, although a majority responds at every instant. The expected failure has a window of 11 s, and terms of under 1 s for 20 s.

Tests: `test_an_evaluation_outlasts_a_leader_fault_after_every_plan`, `test_a_long_deadline_has_room_for_several_failovers`, and the expected failure
`test_an_evaluation_outlasts_leader_faults_throughout_its_closing_window`.
