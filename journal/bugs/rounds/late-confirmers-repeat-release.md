# Late confirmers released a rung again under the next roster

Found by a model tester, at 12, 24 and 240 sites. Only 2K - n contributors got the commit, and n - K late confirmers completed the quorum for an id that they never had open.
After any roster change, they and the contributors without a lock released the same study, number and rung again.

## Cause

Quorums overlap in evaluation ids, but the rule across rosters went by study and number, which a late confirmer may never learn.

## Options

| Option | Verdict |
|---|---|
| Send names and numbers with the late plan | Needs a new plan digest, since the present one covers them only together with the settings. A site that has the number open under another id must then lock that too. |
| Serve an earlier roster's trial only if the ledger has it open | Needs the roster version in every trial number. A site that missed the last update before a change would lose those trials, and sites restart before the coordinator does. |
| Refuse every stable id below the former `trial_limit` | After an unrecorded restore, an exempt study uses such ids honestly. |
| **Refuse the ids up to the highest that the site confirmed without submitting** | One integer per roster version in the ledger's checkpoint. |

## Why it holds

Let the first release have the stable id A. A second one under A needs K contributors that did not confirm the first: a confirmer has A locked, or ended, or below its limit. A second one under another id needs
K contributors that did not contribute to the first: a contributor knows the number, and continues it only under A. Either set has at most n - K honest sites, plus the new ones.
A restored log uses ids again, with numbers from a new range. So the limit applies only to the numbers that its roster version permits, and sites now refuse those of later versions.

It costs no bytes, latency or exposure. A ledger's first start after the upgrade replays its entries, which yields the limits of earlier confirmations.
Test: `test_late_confirmers_do_not_help_to_release_a_trial_again`.
