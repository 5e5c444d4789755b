# One false report of a lost entry ends unfinished trials (open)

Found by the author of [the fix of repeated releases](bug-repeated-releases.md) (a model). After a roster change, one `Hello` with a wrong entry
hash counts as a restore. The trials that are unfinished then end, and new ones replace them. No release or decision is lost.

**Why no rule of the leader fixes it.** In one history the replicas return on old disks, and a single site has seen a lost prune. In another, nothing
was lost, and that site sends the same `Hello`. The log and all other sites are equal in both. P3 protects a decision that *any* site has seen, so the
trials must end in the first history, and therefore do in the second. Only evidence that a site cannot forge separates them.

| Attempt | Result |
|---|---|
| Require two reports in one step | The false report ends nothing, but a restored study with one connected witness does not finish in 2,000 steps |
| Ignore a report once fewer than K - c sites can have seen a lost release | The false report ends nothing, and no release repeats. But a trial whose prune only one site had seen was promoted, and its study did not finish. A site that reports before the others connect would evade the rule anyway. |
| [Spare later studies](bug-late-site-after-upgrade.md) | Kept. It protects only studies from after the roster change, whose names the report omits |
| Authenticate each position and commit with a key in the log | Not built, because it is unsound: a rollback can lose that key too, and the true witness's tag is then as invalid as a forged one. |
| The same with a key outside the log | Not built; see below |

**The one fix that is left** is a key in every replica's kit, with a tag in each update and commit, which the ledger stores and `Hello` returns. Kits and ledgers of 0.3.0 have neither, so
an untagged report would have to count for every roster version that such a kit can have led. It changes the authority, the kits, the protocol and the ledger, and any mistake makes a
leader ignore a true witness, which breaks P1 or P3. It would gain little: the report needs a modified agent, ends each trial at most once per roster change, and that agent can already
[make every round fail](bug-faulty-site.md). So the bug stays by that judgment, and not by a proof that no fix exists.

**Tests.** `tests/virtual/test_lost_entry_reports.py` has these histories. The false report is expected to fail.
