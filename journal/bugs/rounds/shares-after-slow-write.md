# A site with a hung disk sent shares after the deadline

**Found by** an independent tester of the cluster (a model), whose record of the links had shares that left a site over 2 s after their round's last deadline.

**Cause.** The site checked [the deadline](abandoned-total.md) when it read the request. Its answer then waited for the ledger's sync.

**Fix.** The site converts the deadline to its own clock at that check, and checks again after the write. It does not convert later, because the round can end, or a new `Lead`
can reset the bound on the leader's clock, during the write. The second check also covers `Seeds`, and a `Reveal` that is repeated for a new leader, which had none.
Shares that are already queued on the connection are in flight, which remains a known issue.

**Cost.** One clock read per message with shares.

**Test.** `tests/site/test_late_shares.py`. The tester's load, with its seed and 20 hung disks in 150 s, had no late shares afterwards.
