# Waiting trials across a roster change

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
