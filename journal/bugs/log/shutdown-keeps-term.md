# A leader kept its term during its shutdown

Found by an independent tester of the core (a model). After SIGTERM during a snapshot, nobody served for up to 41 s.

## Cause

The resignation came after the wait for the snapshot and the workers.

## Fix

The replica resigns as soon as its steps stop, and kills its workers.

## Cost

None.

## Tests

`test_a_leader_resigns_before_it_waits_for_its_snapshot`
