# A deposed leader granted a lease with its `Sync`

**Found by** a review of [the leases' fix](pruned-trial-started.md) (a model).

**Cause.** A leader confirmed its term before `Lead` and `Lease`. But `Sync` grants a lease too, and logs nothing for a known session. After a
delayed `Lead`, that lease could outlast the one that the next leader assumes before it prunes.

**Fix.** `Sync` waits for a confirmation of the term.

**Cost.** One request to etcd in each step with a handshake.

**Test.** `test_a_deposed_leader_grants_no_lease_with_a_sync`.
