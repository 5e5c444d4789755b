# A restore released the same trial and rung again

**Found by** an independent tester of the operator's tools (a model). After the documented restore, 50 of 59 evaluations were
released again, about 20 with the same settings and with cohorts that differed by fewer than K sites. `audit` passed.

**Cause.** The leader ended only the trials in the backup, and only once a site that had seen a lost entry connected. The lost trials'
numbers were handed out again, and the seeded sampler gave them the same settings.

| Option | Result |
|---|---|
| Sites report their highest numbers, and the leader skips them | At K = 60 of 240, the first K sites may have seen nothing. |
| Also wait for n - K + 1 sites | Needs 181 sites with intact ledgers, and the lost entries can belong to a roster that the backup lacks. |
| End every study of the backup | Safe, but a study that is created again under a lost name still repeats. |
| **Number trials from a range of the new roster version** | Needs no site's memory. The only one built. |

**Fix.** `log restore` appends `LogRestored`. A leader then ends all unfinished trials, and synchronizes no site until it has a newer
roster, of version v. From then on a new trial's number is its row plus (v - 1) x 10^7, in every study, and the sampler's seed changes.
Lost histories have lower versions, so none had those numbers. If a log was rolled back without the command, the first site that
shows a lost entry makes the leader log the same record. [Sites refuse](../deployment/repeat-under-next-roster.md) a repeated number, and `audit`
compares each commit with those that the ledger saw under earlier versions.

**Cost.** Trial numbers jump after a restore, so the NumPy export has `trial_numbers` beside the index `trials`. Every restore ends the
unfinished trials and needs a new roster, even from a complete backup. One site that falsely reports a lost entry can end the unfinished
trials, once per roster version. Enqueued settings and confirmations that were lost run again, as new trials with a new charge.

**Test.** `tests/virtual/test_restored_log.py`.
