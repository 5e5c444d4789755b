# Independent review of the round protocol and of old disks

The reviewer (a model) wrote none of this code. It read the code against each argument, and tried counterexamples in the in-process harnesses.
No cryptographer has audited any of it, and the exhaustive model of the first design was not run again.

## Rounds, against P0 and P1

| Change | Verdict |
|---|---|
| [Checked totals](checked-totals.md) | Approved |
| [Share threshold](share-threshold.md), witnesses, untagged shares | Approved with four fixes, all made |
| [Commit despite an expiry](expiring-evaluations.md) | Rejected |
| [Early plans](round-interval.md) | Approved. Sites see nothing new |

**Attacks that failed.**

| Attempt | Why it fails |
|---|---|
| Two syndromes of one mask, from two plans with one nonce | The nonce is the whole plan digest |
| A score that decides the site's own range check | Scores are clipped first, and the bound uses the same weights |
| A second statement from a witness, after an ended round, an eviction or a restart | The ledger or the history has the id, or no longer covers it |
| A witness under a former roster, after contributions under the next | A former round needs its stored secrets, and a ledger that is still at that version |
| Counting an inactive site, or one site twice | Sessions and signatures are checked against the active sites, and the two sets are merged |
| Keystream from a holder with another session table | It belongs to a context in which the dealer never deals |
| Naming an honest site by disputes | Its count stays at 2f. A second polynomial through the secret leaves at least m - t + 2 - f of m shares off it |

`tests/site/test_round_invariants.py` sends one real site core random requests of conflicting plans. It checks the four facts that the quorum argument takes from each honest site.
Its draft passed 4,500 seeds and caught each of three removed rules, and the final form passed 3,000. The random adversaries passed 1,500 seeds.

**The four fixes.** The checker took t from the code that it checks. The rank test knew a share only by its exact bytes, so it overlooked one from an altered ciphertext.
A known issue's test still counted K reveals. The threat model lacked t's costs: 2 colluders expose a score at n = 4 or 6, and a site with a lost ledger can sign a second survivor set.

**Still possible.** Holders that corrupt more shares of one dealer than the spare ones can correct get that dealer named for an invalid escrow. That was so before, and t < K raises their number.

**The rejection.** In the change's own test, the leader logged an abandonment, committed 0.33 s later, and computed that evaluation's total. P4 says that nothing is released, and privacy outranks availability.
The argument also missed that a restore closes evaluations *because* lost entries may have released them. A round that also had a spared study's evaluation would have unmasked them again. That case was read, not run.

## Old disks, against P1 and P3

The start rules and the marker held. Findings:

1. **A repeated release, reproduced.** With n = 8 and K = 4, the rolled-back log had a committed round and a planned one, and the replicas started with the next roster. The leader finishes committed rounds before it adopts
   a roster, and that path preceded the check of the sites. It resubmitted and released the planned round, which four other sites had released in the lost entries. The first attempt to reproduce it failed only because
   the harness delivered each `Escrow` before `Sync`. The leader now aborts the planned rounds first (`test_a_suspected_log_commits_none_of_its_planned_rounds`). The reviewer wrote that fix, and [another has checked it](review-of-impossibility-arguments.md#the-abort-of-a-suspected-logs-planned-rounds).
2. While a rollback is suspected, one site's false report ends all unfinished trials. That is the right trade, but the limitations understated when it applies.
3. The deleted comparison of etcd members also repaired a restore of `etcd/data` alone, which passes the marker and the generation. Only the comparison of the logs now detects that.
4. A marker can be stale and valid: run with one marker directory, take a file system snapshot, run with another, roll back, and return to the first.
5. The check of the sites covers no roster version that exists only in the lost entries.

**P4 is lost more often than necessary** if one of three replicas is gone for days and another reboots. Removing a long-absent member from etcd's list would make the other two "all replicas". It would cost P4 only if
one of those died and the absent one returned without a reboot. That was not built.
