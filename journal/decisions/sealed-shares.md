# Confirming and revealing in one round trip

## Problem

From `Ready` to the decision took four round trips, 2.4 s on the links, and 3.8 s at the median in practice. The p99 was
5.5 s against a goal of 4 s. Each hop cost 0.15 to 0.4 s above its round trip, so tuning could not close that gap.

The confirm and reveal steps only move evidence: the leader collects MACs and hands them back, so that each site can
check that K peers saw the same survivors before it gives up its shares.

## Options

| Option | Verdict |
|---|---|
| Drop the confirm step | Loses P0 against a lying coordinator |
| Threshold encryption under a label of the survivors | A distributed key setup, and public-key work in every round. Not built |
| **Encrypt the reveal so that the evidence is its key** | Symmetric operations and one more Shamir sharing |

A site encrypts its shares under a fresh key, shares that key with threshold K, and encrypts each peer's key share with
a pad from their pair key and the (plan digest, survivors). A peer discloses that pad exactly when it confirms the same
statement. So the coordinator can decrypt exactly when it could have made a valid `RevealRequest`.

The second condition of a reveal is a proof that each survivor submitted under this plan. A `Submit` therefore carries
one pad per participant, which encrypts that participant's share of the submitter's self mask. This is weaker in one way:
with a phantom survivor the other shares still open. That yields no sum, because each honest vector keeps its pair mask
with the phantom, and the phantom's own vector keeps its self mask.

The submission pads are not logged (n^2 x 16 bytes, 0.9 MB a round). A new leader, a timeout or a corrupt message
therefore leads to the separate steps, which are unchanged.

## Wrong guesses

- **The existing MACs as pads.** Whoever recovers a key has its whole polynomial, and so every pad, also those of peers
  that never confirmed. A confirmation MAC counts as a proof of submission in the separate steps, so the coordinator
  could then have forged that proof for a phantom. Found on paper. The pads now serve nothing else.
- **A survivor's confirmation as its proof**, to save the submission pads. With 2% dropouts per round, three rounds in
  four have a survivor that never confirms.

## Cost and gain

A round has four fields of 16 bytes per participant where it had three, all on the uplink, and two messages fewer.
The simulator drops `SealedShares` if the site would have been silent at either step, so dropouts are not made rarer.

Three replicas and eight site machines with 8 cores each, shaped links, one run each. The first row is from
journal/decisions/round-pacing.md, on the consortium scenario and other machines.

| | Decisions/s | Latency p50, p99 | From `Commit` to the decision, at the sites |
|---|---|---|---|
| Separate steps | 1,340-1,570 | 3.8 s, 5.5 s | 1.6 s |
| Sealed shares (`b527414`) | 1,820-1,990 | 3.1 s, 4.3 s | 0.83 s |

## Evidence

The lying coordinator of the tests requests both forms in every scripted and random attack, and the rank test decrypts
whatever the disclosed pads allow. It finds a small or mixed sum when the key shares lose their pads, when the key's
threshold is lowered, when the survivors leave the statement, when the submission pads are omitted, and when those are
not bound to the plan. The construction is a conditional disclosure of secrets (Gertner et al., 1998); no outside
party has reviewed this use of it.
