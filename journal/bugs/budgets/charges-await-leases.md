# A restored log lacked the sites' charges until the leases had ended

**Found by** an independent tester of the cluster (a model). Failovers prolonged [a restore's wait for the leases](../log/restore-ignores-leases.md) to 58 s.
A site returned on an old disk meanwhile, and submitted 134% of its budget.

**Cause.** A site reported its charges only after `Sync`, which a site that has seen a lost entry gets only after the restore's prunes.

**Fix.** Under a new roster, `Hello` has the ledger's accounts and its charges per study. A leader that defers `Sync` logs them at once, and the profile, which has the
exposure charges. Studies are named by digest, because the restored log can reuse a lost study's index. The session is still logged with `Sync`, so no round includes the site earlier.

The wait is unchanged, and a failover still restarts it: grants are not logged, so the previous leader can have granted a lease just before its end.
Logging which sites have had no grant since the restore could avoid that, and was not tried. `test_a_failover_does_not_restart_the_lease_wait_of_a_restore` is expected to fail.
Charges are lost if the ledger is lost before the site's first `Hello` under the new roster is logged. No copy of them is then left.

**Cost.** Two fields in that `Hello`, and one more `SitesJoined` per site and restore. Its session can be nil.

**Tests.** `tests/virtual/test_charges_before_sync.py`. With real processes, a site lost its ledger 6 s after the restored replica's start. It kept 16% of its charges before the fix, and all after it.

**Later.** A [new design](../../decisions/log-time.md) replaced this, and closed what was open.
