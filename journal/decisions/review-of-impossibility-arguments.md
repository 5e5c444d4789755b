# Which open bugs are shown to be impossible

## Problem

Twelve open leaks, losses and wrong results had an argument that no fix exists, which only its author had read. A reviewer (a model) who wrote none of the code read each against its promise, its test and the product.
A *proof* shows that no program keeps the promise. A *trade-off* shows that a fix must give up another promise or property. A *cost* shows only that a fix is expensive, or needs a new interface.

**No row is impossible as a whole.** Most have a proven core and a rest that is not. The fixes in the last column are on paper: none was built or measured.

## Verdicts

| Bug, and its argument | Verdict | What the argument overlooks |
|---|---|---|
| [Colluders who choose their target](group-size.md#decision) | **Cost.** It shows that this design needs groups of c + 2, of which 26% would be whole. `required_mates` already closes the leak for a site that sets it. | Groups follow region, speed, size and the roster's order. So the 2% for random colluders does not hold for one owner's hospitals, which the threat model now says. A random draw after the sites are fixed would give that 2% against any colluders chosen before it, at the cost of mixing fast and slow sites. |
| [Shares in flight at the deadline](../bugs/rounds/abandoned-total.md) | **Proof**, for a message that is sent in time and arrives late: its sender cannot tell, and the leader must abandon at the deadline. It excludes only expiring shares. | Two other cases of that known issue are costs: a late K-th confirmation that decrypts earlier shares, which pads per rank would stop, and the errors that end three terms. |
| [A dishonest coordinator and 2K - n colluders](share-threshold.md#whether-the-former-margin-can-return) | **Trade-off with P4, for some site's score.** Two sets of K sites then share only colluders, and P4 obliges each to finish alone. A step is missing: the second set cannot tell a real dropout before the commit from a pretended one, so it releases without that site. | That attack needs a lie, and exposes the sites that it pretends to drop. At the least t, the colluders' shares expose *every* site without one. That extent, and 76 instead of 80, are costs of this design. A site could demand a higher t, and give up P4 in an outage. |
| [A trusted supplier](record-side-channels.md#a-trusted-supplier-singles-out-a-site) | **Trade-off with precision.** The bound e >= 0.1 / n is right, if a model can recognize the target's records. The fix exists, as `accept_untrusted`, and 12 sites cannot afford it. | Nothing found. The bound falls with n, so it does not show that a large consortium needs the trust. |
| [A trainer's own score](own-score-sensitivity.md) | **Proof that no check detects it. Cost otherwise:** charging the whole range keeps P2, at 2,000 times the noise. | The default could be that charge, with the mean as a site's explicit claim. That breaks existing policies, and stops only the unwitting case. Record ids beside the predictions would show a repetition by mistake, with a new interface. |
| [Profiles that 0.3.0 logged](../bugs/log/exported-log-has-profiles.md) | **Trade-off with a complete audit**, unless a zero-knowledge proof is added, as the argument says. | It prefers the audit to privacy, against the project's order. An export could omit those entries while `audit` names their indices as unverified. A coordinator that hides others then cannot do so silently. A site that joined after the upgrade has seen none of them. |
| [A cheating site](record-side-channels.md#a-cheating-site-shifts-a-total) | **Proof** for a shift within the site's own range. **Cost** for a larger one, which is the case of the expected failure. | The cost is for a range proof on every value. Proofs for the confirmations alone would protect the result's score. At the measured rates each value would take a site 8 ms, and the leader 0.6 s. It still needs a new protocol. |
| [NaN predictions limit later rungs](../bugs/trainers/last-record-ends-trial.md) (bug 216) | **Proof only for a mean over records**, at the same charge, and if a trial with only NaN keeps the worst score. "No smaller limit exists" was wrong for the other metrics. | **A fix at no charge.** A metric that is charged m / n of its range allows the margin max(0, 1 - m (1 - f)). The AUC, balanced accuracy, sensitivity and specificity have m >= 2, so they need no limit up to 50% of NaN. `limit_recovery` uses f for all. |
| [An old disk that nothing shows](old-disks.md#what-no-rule-can-remove) | **Trade-off between P3 and P4**, for a memory snapshot or a wrong `log confirm`, and only for entries that no responding site has seen. **Cost** for a snapshot of the last second, and for a stale marker. | A site that has seen an entry makes the two histories differ. The leader could then await the absent replica instead of losing it, which is that file's first option. Many hypervisors also show a restored snapshot, by a VM generation ID. |
| [A repeated release at a small K](../bugs/log/empty-start-repeats.md) | **Trade-off with P4** for a memory snapshot. **Cost** for a start on empty disks: the histories are equal for the processes, but not for the operator. | A first start could need an explicit step, as etcd's `--initial-cluster-state` does. Replicas that have lost their disks would then refuse to start. That is a new interface, and moves the fault to a wrong command. |
| [The last entries in a move of etcd](../bugs/log/move-loses-unarchived-entry.md) | **Cost.** Its own failed attempt prevents the loss, at the expense of P4. Only the repair is impossible, once every copy is gone. | In the expected failure, the former etcd is intact and has the entry. A move could read it if it responds, and refuse to proceed without a disk until `log confirm`. Neither delays an append. |
| [Damage from before 0.4.0](../bugs/models/earlier-results-without-warning.md) | **Proof that it cannot be detected** in a file of unknown format. **Cost** for checkpoints. | A checkpoint can be recomputed: restarting those trials from epoch 0 resumes no damaged one. Files in ZIP format, such as `.npz`, have checksums of their own. |
| [A full model store](../bugs/models/provisional-result-without-file.md) | **Proof that some candidate's file must go**, at a fixed size. **Cost** for the result that names it. | The 8 GiB are a constant, and not the disk's size. A worker already trains a lost file again, and could do so for a provisional result. Its weights could then differ from the scored ones. |

The sentences that claimed more were corrected in those files.

## The abort of a suspected log's planned rounds

[That fix](protocol-review.md#old-disks-against-p1-and-p3) **keeps P1**, by reading. A second total needs a second commit, and only `advance_rounds` commits.

- Without a pending roster, a step returns before that call until the sites have confirmed the log.
- With one, `try_adoption` aborts every uncommitted plan before the engine exists, and nothing plans until the adoption. The new roster is then suspected too.
- A commit in the log fixes its survivors and masked sum, so finishing it yields the same total as in the lost entries.

**Its test passed without it.** Later rules also stop that round: no site gets `Sync` before the check, and a resumed plan needs escrows that the leader does not request while a roster is pending.
The test now also asserts the abort, and fails without it.

**A new bug, outside P1.** The lost entries can have *abandoned* that committed round, for the same roster change. Its share holders were absent, and so finished it after the rollback, before any check.
That was shown with real cores in one process, at K = 4 of 8, and [is fixed](../bugs/log/pending-roster-releases-abandoned-total.md) by a developer. In its test, the sites now send the unchecked leader confirmations, but no share.
So no round advances before the check, which also keeps P1 without the abort.

**A failed attempt.** A test rolled a log back to each of its 16 prefixes, under a new roster, and found no repeated release. It also passed with the check of the sites removed, so it shows nothing, and was not kept.
