# One false report of a lost entry ends unfinished trials

Found by the author of [the fix of repeated releases](repeated-releases.md) (a model). After a roster change, one `Hello` with a wrong entry
hash counts as a restore. The trials that are unfinished then end, and new ones replace them. No release or decision is lost.

**Why no rule of the leader fixes it.** In one history the replicas return on old disks, and a single site has seen a lost prune. In another, nothing
was lost, and that site sends the same `Hello`. The log and all other sites are equal in both. P3 protects a decision that *any* site has seen, so the
trials must end in the first history, and therefore do in the second. Only evidence that a site cannot forge separates them.

| Attempt | Result |
|---|---|
| Require two reports in one step | The false report ends nothing, but a restored study with one connected witness does not finish in 2,000 steps |
| Ignore a report once fewer than K - c sites can have seen a lost release | The false report ends nothing, and no release repeats. But a trial whose prune only one site had seen was promoted, and its study did not finish. A site that reports before the others connect would evade the rule anyway. |
| [Spare later studies](late-site-after-upgrade.md) | Kept. It protects only studies from after the roster change, whose names the report omits |
| Authenticate each position and commit with a key in the log | Not built, because it is unsound: a rollback can lose that key too, and the true witness's tag is then as invalid as a forged one. |
| The same with a key outside the log | Prototyped for positions; see below |

**Failed attempt** (`experiments/position_tags.patch`, against 066af39). Each position has an HMAC under a key of all replicas, which the ledger stores and `Hello` returns.

| Report | The leader requires a tag | It also accepts none |
|---|---|---|
| A false hash | Ends nothing | Ends the trials, if the site omits its tag |
| A true one, from a ledger of 0.3.0 | Is ignored: `test_a_release_that_a_restore_lost_before_the_upgrade_is_not_repeated` fails | Protects |
| A true position, with false `locked_ids` | Ends the trials | Not run |

**No fix exists for a roster version that 0.3.0 can have led.** Its true witnesses hold nothing that a site could not invent, so the two histories above stay equal.

**For later versions a fix is possible, and was not built.** It needs the key in every replica's kit, a tag on each commit too, and a signed statement of the first version
with tags, because the log can be rolled back. That changes the authority, kits, roster, protocol and ledger, and any mistake makes a leader ignore a true witness, which breaks P1 or P3.
It would gain little: the report needs a modified agent, ends each trial at most once per roster change, and that agent can already [make every round fail](../rounds/faulty-site.md).

**Tests.** `tests/virtual/test_lost_entry_reports.py` has these histories.

## Fixed later, where a fix exists

The log now [records each start that can have lost entries](../../decisions/old-disks.md), so the two histories differ unless there was one. A report about a roster
version counts only if that version, or a later one, has such a start, a restore, or entries of an earlier format; if the log lacks the version; or if it was the
first, and K sites never joined under it. Otherwise the argument above stands. **Cost.** After a rollback of the replicas' *memory* and a roster change, a witness is ignored,
unless more than c of them had connected before that change.
`test_a_false_report_after_a_reboot_stops_no_study` shows what remains, and is expected to fail.
