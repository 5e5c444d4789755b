# Testing the sites against a lying coordinator

## Problem

With 2K > n + c the sites alone must enforce P1 and P2. The honest coordinator never exercises the
checks that do so, so no campaign shows whether they work, or whether one is missing.

## Design

`tests/lying_coordinator/` drives real `SiteCore` objects through the wire codec. The test
coordinator holds the keys of c colluders, which sign and confirm anything.

**The oracle is a rank test**, because an alarm proves only that one check fired. Each masked value is
an equation in one contribution and in mask words. Seeds count as known if a colluder has them, or if
interpolating the colluders' and the revealed shares matches the owner's commitment. Gaussian
elimination of the other masks leaves a basis of all computable sums. Each must have K - c honest
sites, one evaluation with one set of terms and settings, whole groups and the promised noise. No
evaluation may be in two sums, and the cost of a site's sums, from their real sigmas, must fit its budget.

| Choice | Alternative | Reason |
|---|---|---|
| A mask is identified by its keystream word | By (round, pair) | A symbolic name assumes the key separation that is under test |
| Interpolate all known shares | Count them against K | Counting misses a lowered threshold |
| Rules are removed by editing a function's syntax tree | Switches in the product, or copies of the functions | The product gets no switch that disables a protection, and a stale edit raises an error |

## Results

| Test | Size | Result |
|---|---|---|
| Scripted attacks | 58 | No violation. 49 raise an alarm; in the others, sites abstain, decline or have nothing to refuse |
| Site rules removed | 68 | The rank test finds 34. In the other 34, only the expected alarm is missing |
| Leader rules removed | 7 | All found |
| Two disjoint quorums | 5 rosters | A second release exactly when 2K <= n + c |
| Random adversary, 25 steps | 1,500 seeds | No violation. The first 100 seeds yield 73 sums and 7,856 alarms |
| Wrong fields, to a site | 2,327 campaigns | No crash, and the ledger replays |
| Wrong fields, to the leader | 174 campaigns before fix 3, 165 after | 7 with abandoned evaluations before; no crash or wrong total in either |

The random adversary is weak. With n = 6, K = 3 and c = 1, where a script always wins, it wins 1 seed
in 100. It finds the four removed rules that the tests give it, but the scripts are the main evidence.
`BLINDTUNE_ADVERSARY_SEEDS` sets its number of seeds.

## Faults found

Reading the code found 1, 2, 4 and 5, and predicted 3, which the wrong messages then reproduced.

1. **Restored charges bypassed the privacy filter (P2).** A `Sync` that listed new evaluations as
   charged gave them a cost, and the filter skipped whatever had one. Now a site serves nothing new
   while its spending is above its budget. Refusing such a `Sync` would be wrong: an honest log and an
   old ledger can add up to more than the budget.
2. **A restored charge could name another study (P2)**, such as one with a total noise of 10,000, and
   so cost almost nothing. The study must now be the trial's own.
3. **One invalid escrow stalled its round until the deadline**, and that site was in every round. After
   the retransmission timeout, the leader now reconstructs each participant's secret separately,
   abandons the round, and refuses the session that dealt the invalid one. Verifiable secret sharing
   would save the first round too, at public-key cost per share; it was not built, because a malicious
   site can falsify totals anyway.
4. **`record_cap` undermined the groups (P0).** The coordinator chooses it per study. Caps give a
   group's members different weights, so regression under several caps separates them, and a high cap
   leaves mostly the largest site's score. This was argued, not measured. A site now consents to each
   cap. That suffices, since its refusal keeps its whole group out of the study's grouped totals.
5. Smaller ones. A plan with round id 2**62 made a ledger refuse all rounds, under later rosters too. A
   second hash for the same log index was accepted. Nothing bounded the number of studies or their
   settings, and the trial table is padded to the widest study.

## Wrong guesses

- Phantom survivors alone expose nothing: their pair masks stay in the sum. The proof of submission
  matters when the phantom did submit, under another plan whose other participants then count as dropouts.
- Reusing a round id needs two checks removed, that of `Open` and that of `Plan`. Then the first use
  discloses a site's pair seeds and the second its self mask.
- Without the confirmation quorum, n = 7 has too few shares to isolate one site. It isolates two.

## Reviewed without a finding

- Fixed GCM nonces: a share key covers the round id and the table, the table has the sender's session,
  and a session opens an id once. Escrow keys are fresh.
- Noise is drawn anew for each submission, and at most one submission per evaluation can be unmasked.
- A colluder that copies another site's session key gains nothing, as derived keys cover both indices.
- The fallback offset changes by at most the score's integer sensitivity, rounding included, so twice
  the sigma covers it.

## Second review: sealed shares, late plans and seed repair together

No violation of P0 or P1 was found, by reading or by the rank test.

| Suspicion | Why it fails |
|---|---|
| A recovered key discloses all its pads, which then count as confirmations | A pad is bound to its direction and statement, and encrypts one value. MAC keys have another purpose label. |
| Sealed shares disclose escrow shares without proof of every submission, unlike a `Reveal` | A phantom survivor's escrow stays closed, so its pair mask stays in every honest vector. |
| One survivor set by sealed shares, and another by MACs, late plans or seed requests | Both forms follow one stored commit per site, and any two quorums share an honest site. |
| A late plan creates a round again, and so repeats a GCM nonce of the long-lived pair cipher | An opened id is in the session's history or at or below its evicted id. A restart changes the pair keys. |
| A late plan names an evaluation that opens later, and so escapes the lock | The trial limit never falls, stays in its roster version's range, and rungs only rise. |

The rank test now also takes every disclosed pad and share for a possible seed. It does not model a MAC forged from a
disclosed value, so a separate test checks that pads, MAC keys and seeds are pairwise distinct.

| Sweep | Computable sums | Violations |
|---|---|---|
| 1,500 seeds of a lying coordinator with two survivor sets per round, each requested sealed only or in both forms, with late plans and seed requests | 1,327 | 0 |
| 300 seeds of the real leader at K = 2 of 5, with lost and corrupt messages and failovers (`test_curious_leader.py` runs 12) | 1,556 | 0 |

## Limits

The rank test assumes ideal cryptography, and says nothing of regression over many legitimate totals
(see journal/decisions/campaign-leakage.md). A lying coordinator can echo the hash that a site last saw, so only an audit
finds a deliberate fork. Later additions are in journal/decisions/late-plans.md and journal/decisions/faulty-sites.md.
