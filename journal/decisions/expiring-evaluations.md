# An evaluation that expires before its round's commit

[Partial commits](partial-commits.md) have replaced the ranks of this entry.

## Problem

A round's secrets unmask all of its evaluations. So one expiry before the commit aborted the round, to keep that total uncomputable, and thousands of
others needed a retry for which they had no time. In `short_deadline_cuts`, in virtual time, 78 to 96% of the abandoned evaluations had been in such a round.

## Options

| Option | Verdict |
|---|---|
| Pack rounds by deadline | Done already where an expiry is foreseeable. These rounds were planned 8 s before their first deadline, just before an outage. |
| Commit anyway, if a retry may be too late for another evaluation | Built, as `experiments/commit_despite_expiry.patch`, and rejected in review. It bounds what the next two can gain. |
| Four partitions by deadline, each with its own self-mask secret | Not built in this form; see [deadline ranks](#deadline-ranks). Each dealer shares 5 secrets instead of 2, which at 240 sites adds 7.7 kB each way to every round, and up to 11.5 kB of sealed shares, to a fixed upload of 28 kB. Locks and supersession become per partition. The evaluations that most need the round share a partition with the expired one, and are lost with it. |
| One survivor withholds its self mask, and discloses its words for the open evaluations only | Not built. It costs no bytes in other rounds, and discloses a subset of what a round usually does. But if that site drops out, the whole committed round is lost, also the majority whose retry would have been in time. Against c colluders it takes c + 1 such sites, which all answer in under half of the rounds at 240 sites. |

**In a roster that packs its shares, the round now goes on, with [deadline ranks](#deadline-ranks).** The next three sections have the attempts before that.

## Measurements

`short_deadline_cuts`, stopped at 68 s, in virtual time. The checker's excuses are not applied.

| Abandoned evaluations | Seed 102 | Seed 103 |
|---|---|---|
| 0.4.0 | 1,543 | 862 |
| With checksums and the share threshold | 1,733 | 949 |
| Also committing despite an expiry | 887 | 935 |
| Of these, in a committed round | 772 | 830 |

So the best case of any partition scheme was 49% and 1%. About 750 of the rest expire together, 2.1 s after the sites return from their cut. A handshake and a round take three round trips
plus queues, and released them 0.1 to 0.2 s too late. The lever is the 2.5 s between the end of the cut and the sites' return.

## Why the patch was rejected

Sites do nothing new in it, so their guarantees of P0 and P1 hold. But the review found two faults in the leader:

- The honest leader would log an abandonment, and then unmask that total. P4 says that no release follows an abandonment. That it can happen after a commit is a known bug, and the patch made it a policy.
- A restore closes evaluations because the lost entries may have released them. A round that went on would unmask such an evaluation a second time, and with 2K <= n no site prevents that.

## Deadline masks

`experiments/deadline_masks.patch` applies to a123f899, and releases the rest of a round while the expired totals stay masked. A plan whose first deadline is near ranks its deadlines. Three participants add one more mask, from a chain of keys in that order, and encrypt
the first key for every peer. With the commit, any holder discloses the key of the first open rank. That costs no round trip, and nothing in other rounds. It passes the expected failure. One mutation test of the lying coordinator fails with it, by an `IndexError`.

**It was not taken**, for two reasons:

- One colluder can give the coordinator the first key. Today no c colluders can compute a total that expired before its commit. The review's remedy is c + 1 maskers that share one key per rank with the threshold t. That affords about four ranks, and
  an expiry then loses the rest of its rank.
- It gained nothing in the model, which also bounds that remedy. After the outage of `short_deadline_cuts`, 1,738, 5,573 and 6,091 evaluations were abandoned both with and without it (the last two at 2.5 times the leader's costs).
  The rounds that expire there were planned 8 s before their deadlines, and so had no masks. They need none: their plans had to be sent again, which takes as long as a new plan.

Those rounds are now [ended before that](leader-handover.md). Since then, the first plans after the outage leave sooner, and at twice the leader's costs one of them does expire, with 2,242 evaluations. The masks were not measured again.

The chain cannot protect a total that expires *after* the commit: one early answer discloses its key, and later shares for the other deadlines do the rest.

## Deadline ranks

Three observations removed the costs for which partitions had been rejected:

1. **A chain needs one share.** The secret of each rank is the hash of the previous one, and all four are shared with the threshold t. A site reveals its share of the first open rank *instead of* the first, so sealed shares do not grow.
   Packed shares make the three further secrets cost 6 bytes per peer.
2. **A rank of one round trip loses nothing.** A release follows its commit by a round trip. So once a deadline has passed before the commit, the others within a round trip of it are lost in any design. The leader abandons them at once.
3. **Locks need no partitions.** Everything below the first open rank has closed, so a site locks the whole plan as before.

Each rank has its own checksum word. A single one would be a linear equation in the expired totals, or else be unavailable for the released ones.

### Argument against P0 and P1

No rule of a site changes. A site that is no survivor yields only shares of its escrow secret. A survivor yields shares of one self-mask secret, under the same conditions as before. The rank is not in the confirmed statement:
any mix of ranks yields at most the survivors' first secrets, which is the former view. A site seals once per round, since a second rank would use each submission pad on a second share.

Against a curious leader, an expired total and its checksum keep the mask of every honest survivor. The colluders have at most the privacy threshold of its shares, and the next secret is a one-way function of it.
So it is as hidden as in an aborted round, and a restored log needs no special case.

The tests found exactly the ranks from the requested one on computable at t = c + 1, packed and unpacked.

### Other designs, on paper

| Option | Verdict |
|---|---|
| c + 1 maskers deal one key per distinct deadline with their `Submit` | A round of the reference campaign has about 100 deadlines: 48 kB per masker, all of it logged |
| c + 1 disjoint committees each know one chain | Any K sites need not include a member of each, unless (c + 1)(n - K + 1) <= n |
| Ranks at the widest gaps between deadlines | An expiry would then sacrifice evaluations that can still be released |

### Costs and gains

`Escrow` and `Shares` each grow by 1.0 kB at 240 sites and 4.0 kB at 1,000, before the plan.
If an expiry precedes the commit, a wrong self mask loses the round without naming its site.

In `short_deadline_cuts`, stopped at 68 s in virtual time, with the random sampler and 0.2 ms more of the leader's time per evaluation, two seeds abandoned 3,180 and 3,282 evaluations instead of 5,120 and 4,177.

**Unpacked rosters have one rank**, and so still abort. The first version gave them four. That added 340 bytes to a round of 10 sites, and gained nothing: of 1,000 new seeds, 6 failed before and 5 after, with 2,566 and 2,576 abandoned evaluations.
On the links of 42 kbit/s of seed 7036577, 21 of 40 draws then failed instead of 14. Pacing the openings by the slowest link brought that only to 16 to 19.

No seed has a packed roster. With ranks and deferred offers forced on for them, 4 of 1,000 further seeds failed, and none by a wrong total or an exception.

Further gaps: a round that outlasts its first three ranks is aborted, and so is one whose leader changes after an expiry. A total that expires *after* the commit is still computable, because the last rank is wide.
