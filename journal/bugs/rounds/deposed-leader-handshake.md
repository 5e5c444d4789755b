# A deposed leader caused a rollback alarm

Found by an independent tester of the core (a model). A site that had followed the successor reconnected to an isolated, idle
leader, and took its `Lead` for a shortened log.

A message without a record left without a check of the term. `Lead` and `Lease` now wait for one, which costs a linearizable read.

Another tester (a model) got the same alarm from a `Lead` that a stalled link had delayed until after the successor's. A `Lead` of an earlier
term now raises it only if the site had seen a later entry before that connection opened. A rolled-back replica has restarted, so its connection is
new. The site still reports its position in both cases. A stall within the WebSocket handshake itself can still cause the alarm.

Seed 82007403 of the deterministic simulation showed a third alarm. A leader was paused just after its election, and its successor died. A site
then followed the first one, and refused its `Open` for an old round id. It still refuses, but only with a notice if it has followed a later term.
The seeds' verdict no longer exempts the alarm about a shortened log.

Seeds 82013674, 82015017 and 82019760 then had that alarm. In each, a site connected to a deposed leader after its pause. The virtual replica
sent `Lead` without the check of the term that a real one makes. Both now use `LeaderEffects.asserts_term`, and the three seeds pass with an unchanged verdict.
The virtual replica also acknowledged a command without that check. In seed 84007089, a deposed one that had not seen a pause acknowledged the resume, so the study stayed paused.

Tests: seeds 82007403, 82015017 and 84007089, `test_a_deposed_leader_starts_no_handshake` and `test_an_earlier_term_raises_an_alarm_unless_its_lead_can_be_delayed`.
