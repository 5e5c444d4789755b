# Trials across a roster change

## Problem

A roster change pruned every waiting trial, the recommended one too, even with all studies paused. The reason
was P1: quorums of two roster versions need not intersect, so no evaluation id may be valid under both.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Keep the ids | A lying coordinator can release a trial's next rung once under each version. With 4 sites (K = 3) that grow to 12 (K = 8), the quorums can be disjoint. |
| Keep the ids if the signed roster says that the quorums intersect | Safe, but it loses the trials in that example, and the condition needs every earlier version |
| **New ids** | A waiting trial gets the id with the same offset in the new version's range. Sites see a new trial, so no rule of theirs changes. |

Checkpoints are keyed by the offset. A site passes one on only within the same study terms. A coordinator gains
nothing: it could always run equal settings under another id, for another charge.

## Restores

A restored log also comes with a new version. Its waiting trials may have been pruned, or released at the next
rung, in the lost entries. The roster does not show this, since any change can follow a restore. So `Hello`
carries the hash of the site's last entry, and on a mismatch the leader prunes the trials that still wait from an
earlier version. This needs one of the first K sites to have seen a lost entry. After `reissue-roster` with
2K > n, that holds for every lost release.

## Check

The 264 seeds below 3,000 of `tests.deterministic` that schedule a roster change all pass. The promise checker first
reported the decision of a renumbered trial as one without a total. It now attributes that decision to the
earlier id, and requires the trial to reappear waiting, at the same rung.

## Open evaluations

Without a pause, a change still abandoned every open evaluation, which P4 does not allow.

**Uncommitted ones** now get new ids too. No site has revealed a share for them, so no total exists. They become offers
again, because sites may take days to restart: this is the one case in which a deadline is replaced. A site refunds the old id
unless a plan had it. In that case the evaluation is charged twice, to the sites and to the study.

**Committed ones** cannot get a new id: the coordinator may have their shares, and two cohorts could differ by just the revoked site.

| Option | Result |
|---|---|
| Abandon them | Safe, but a busy campaign always has committed rounds |
| Start the same settings as a new trial | Not built: it is a second total under another name |
| Drain the rounds when a replica stops | Not built: a kill skips it |
| Let sites answer for the old roster under the new one | Not built: sites would keep both rosters, and accept confirmations from revoked sites |
| **Adopt the roster after the rounds end** | The new leader first leads under the logged roster, and plans nothing. It waits at most 10 s, and not at all once fewer than K sites can still run that roster. |

A committed round is still lost if its sites switch before the new leader has finished it. The checker reports that, and the
seeds count it as `gap_sites_left_committed_round`. Their sites restart within 2 s of the replicas, often before the election ends.
Any other unexcused abandonment at a roster change fails a seed.

| The 329 seeds below 3,000 with a roster change | Before | After |
|---|---|---|
| Abandoned, for any cause | 1,500 | 537 |
| Abandoned at the change, and not excused | 411 | 30 |

Two first guesses were wrong:

- The log need not remember the charges of an aborted plan's old id. Five seeds broke P2, because a site that had lost its disk
  did not get them back. `CampaignState.former_charges` keeps them.
- The hash in `Hello` detects every restore. A site can confirm a round without receiving another update, so its hash matches a
  backup that lacks the commit. `Hello` now also lists the site's locks of the earlier version.

## The wait for absent share holders

If too few holders of a committed round's shares are present, all studies wait up to 10 s for them (`test_absent_share_holders_delay_no_new_roster`). These were not built:

| Option | Why not |
|---|---|
| Wait only for the sites that are connected | The others can return before the closing window, so the evaluation would be abandoned against P4. A delay of offers is the lesser failure |
| Abandon the uncommitted evaluations whose deadline passes during the wait | It only moves the checker's report from "still open" to an abandonment, and loses evaluations that now become offers again |
| Finish the former rounds beside the new roster | The only complete fix. Each site would serve two rosters on one connection, and the fold would release an id of one version into a trial that has been renumbered. Both are part of the argument for P1 |

**A shorter wait was then built** (`experiments/short_wait_for_share_holders.patch`): 2 s instead of 10. Five sites with K = 4 get a sixth, and two of them are cut at a commit of four evaluations:

| The cut lasts | Adoption after the commit, with 10 s | With 2 s |
|---|---|---|
| 1 s | 1.4 s, all released | The same |
| 3, 5 and 8 s | 3.5, 5.6 and 8.6 s, all released | 2.4 to 2.6 s, **all abandoned against P4** |
| 30 s | 10.6 s, all abandoned | 2.6 s, all abandoned |

Of 300 new seeds with a roster change and a fault of sites, it changed six: one lost its stall, and the abandonments rose from 2 to 9. It trades a delay for trained evaluations, and was not taken.
Until a holder returns, the leader cannot tell the second row from the third, so no timeout avoids both.

Each term restarts the wait, because the log has no record of a roster before its adoption. The committed evaluations' deadlines bound the sum.

**The test was wrong.** It had three sites of five, but the added site had raised K to 4. So its wait never began, and no fix could have passed it. It now passes with the patch, and fails without.
