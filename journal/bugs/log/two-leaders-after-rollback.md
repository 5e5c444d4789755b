# Two leaders acknowledged commands into different logs

Found by an independent tester of the core (a model). After an undetected rollback, a paused replica that had the lost entries resumed and
led a term of its own. All replicas were ready.

## Cause

Both histories got the same Raft term, so the paused member took the others' entries for a continuation of its own (inferred from the
behavior). Each member then evaluated transactions on different keys, and a replica asked only its own.

## Fix

- Replicas compare the hash of their last common entry four times a second. One that a majority contradicts exits. In a tie, neither leads.
- A claimed term must be read back from other members, so the minority cannot lead before the first comparison.
- A member whose keys a majority contradicts is replaced.

Requiring a majority of replicas to confirm every append was rejected: with an external etcd, one replica may serve alone.

The first version required two members' answers. A candidate that was cut from the Raft leader reached only one, and never led.

## Cost

One more linearizable read per election, and a candidate must reach another member's client port. A leader that keeps its term through a
whole rollback, which must then take under 5 s, can acknowledge until the next comparison.

## Tests

`tests/store/test_etcd_candidates.py`

The comparison of etcd members, and its tests, were later [deleted](../../decisions/old-disks.md).
