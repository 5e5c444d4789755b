# A share threshold below the confirmation quorum

## Problem

P4 promises a release while any K sites respond. A committed round needed K sites that hold its shares, and a site that restarted before it got them
never can. So near K, one dropout after the commit lost the round although K sites responded (`test_a_session_from_after_the_commit_replaces_a_dropout`).
[The first decision](cohort-size-and-threshold.md) rejected t < K because t sites could then confirm two survivor sets. That conflated two numbers: only the *confirmations* must be K.

## Design

1. **Threshold.** t = 2K - n, where n counts the active sites, if that exceeds max(c, 1). Otherwise t = K, as before. A round has K or more participants, and any K
   sites include 2K - n of them, so no higher t keeps P4. The key of the sealed shares keeps the threshold K.
2. **Witnesses.** A site that lacks the round's shares takes the late plan, checks it and the survivors as any late site does, persists its lock, and *signs* (roster, plan digest, survivors) with its
   identity key. A holder reveals on K distinct confirmers, by MAC or by signature.
3. **No tags on shares.** n - t shares per dealer are now encrypted instead of n - K. They are XORed with the pair's keystream, 32 bytes instead of 48. A wrong share is found by the error correction, which now
   has K - t spare shares. A site can no longer deny a share, which was a known issue, and the leader's selection of participants from such reports is deleted. The leader refuses a session key of low order.

## Argument against P0 and P1

Assume 2K > n + c; otherwise t = K and the coordinator is trusted to follow the protocol. So t > c.

**A. One statement per round id is unlocked.** An honest site, holder or witness, confirms one (plan digest, survivors) per round id. Two sets of K active sites share 2K - n > c, so an honest one. A site that confirms by MAC and
by signature counts once, and an inactive site's signature does not count. An honest share leaves a site only with K confirmations of that site's own statement: checked for a `Reveal`, and enforced by the key of threshold K for
`SealedShares`. So all honest shares of a round id are for one statement, and of one kind per dealer. Of the other kind, and of a round without a quorum, the adversary has c < t shares. The former argument used t = K nowhere else.

**B. A witness confirms once.** It has no secrets whose erasure would stop it, so this rests on its records:

| State | What stops a second statement |
|---|---|
| The round is in its ledger | The stored plan digest and survivors |
| The round has ended, in the same process | The history has the id as opened, or has evicted it and covers only higher ids |
| The round has ended, and the process is new | The history covers only ids above the ledger's highest plan, and the late plan raised that. The id left `skipped` when the plan was stored. |

**C. No evaluation is unmasked in two rounds.** Unchanged from [late plans](late-plans.md): for r1 < r2, the K confirmers of r1 and the K contributors of r2 share an honest site. A witness runs the same code as a late holder. It locks the
evaluations before it signs, and refuses if it has contributed to one of them under a higher id, or cannot know.

**D. A self mask needs proof of a submission.** A witness's signature is no such proof, so a witness may sign survivors that list it, as after a lost disk. A holder counts *itself* as proven once it has accepted the survivors. So a witness must never
become a holder: it replaces the round's state, takes no shares, and reveals nothing. After a restart, a holder checks the survivors again before it confirms or reveals.

**E. A witness takes the table digest on trust.** It uses it only to recompute the plan digest, which binds the evaluations, cohorts and floors that it checks. With a false one it signs a digest that no holder has. The statement names the roster.

**F. Malleable shares.** A site treats a share as 16 opaque bytes. If the coordinator replaces a ciphertext, the site's reveal discloses the keystream under that one share, and so the true share: what an honest reveal for the same statement discloses.
The other secret's share has other keystream bytes. The keystream is bound to the pair of sessions, the direction, the round id and the table, and a session deals once per round id. A holder never knew whether a dealer of derived shares had escrowed;
that now holds for all dealers, with [the same argument](derived-shares.md). The coordinator could always make a round fail.

`tests/lying_coordinator/attacks/witness_attacks.py` has 12 attacks at t = c + 1, each with the removal of its rule. The random adversary also calls witnesses.

## Costs

| n, K, c | Colluders who, with the coordinator, read any site's noised score: before | Now | Promised |
|---|---|---|---|
| 240, 160, 24 | 160 (159 by subtraction from a total) | 80 | 24 |
| 1,000, 667, 100 | 667 | 334 | 100 |
| 12, 8, 1 | 8 | 4 | 1 |
| 6, 4, 0 | 4 | 2 | 0 |
| 240, 133, 24 | 133 | 26 | 24 |
| 3, 2, 0 and 240, 60, 24 | K | K | c |

- A curious coordinator can compute an abandoned total from t `Reveal`s in flight at the deadline, instead of K. Sealed shares still need K.
- A dealer's corrupt ciphertexts show after the commit instead of before it. They take the repair path, as authentic but wrong shares did, and the dealer is now named.
- Where t = K, the gap remains. t = c + 1 would only narrow it there, and 25 colluders instead of 60 would expose a score.
- A site that accepted a later plan and then restarted cannot be a witness of a round that it never opened, because it no longer knows its later contributions.
- A site that has lost its ledger can sign a second survivor set as a witness, so against a lying coordinator it counts towards c for P0 too.

### Whether the former margin can return

**Not against a lying coordinator, for any protocol that keeps P4.** Take 2K - n colluders, and divide the other sites into two sets of n - K. Each set with the colluders is K sites, so each can finish the round
without hearing from the other. The coordinator gives them survivors that differ by one site, and subtracts the totals. So 2K - n colluders sufficed at t = K too, but for [some sites' scores](review-of-impossibility-arguments.md) in a round, and only with a lie. Now their shares yield every site's. At 240 sites, packing also lowers 80 to 76.

Against a coordinator that only reads, or a theft of `round-secrets/`, the margin did fall from K. With keys that exist only in memory, P4 forces that for a constant t: a round can have exactly K participants,
of which any K responding sites may include only 2K - n, and those must yield its secrets. The attempt with t = K is 0.4.0, which loses such rounds.
What would keep both is to encrypt shares to keys that absent sites store, and to log those ciphertexts. By estimate that is 2.4 kB of log per absent site and round, and a stolen disk then opens recorded traffic. It was not built.
With a prototype of partial commits, t = K was tried again, by making `compute_share_threshold` return K. The expected failure then passes, and 3 of the 61 passing tests of share holders and committed rounds fail:
both cases of `test_sites_with_empty_disks_complete_the_quorum_as_witnesses`, and `test_a_session_from_after_the_commit_replaces_a_dropout`. A partial commit changes which evaluations a round unmasks, and not who holds its shares.
[A threshold per round](round-threshold.md) has since restored the margin while the sites are present. A lying coordinator still chooses 2K - n, which exceeds c. The expected failure is `test_the_shares_of_fewer_than_k_sites_yield_no_secret`.

## Measurements

At 240 sites, `Escrow` and `Shares` each grow by 1,280 bytes, which is 5% of a round's fixed upload. With tags they would have grown by 7,680. CPU time is unchanged within the noise.
Over the first 50 s of the reference campaign in virtual time, with two seeds, the median latency went from 2.64 and 2.60 s to 2.67 and 2.70 s, and the p99 from 3.63 and 3.58 s to 3.56 and 3.60 s.

The gain shows only where a holder vanishes near K after a commit. The scripted cases now pass, including two lost disks, and the returning-site schedules pass with all three
of the leader's former remedies removed. The scenarios do not show it: `near_k_with_dropouts` abandons 83, 106 and 103 evaluations in virtual time before, and 100, 135 and 101 after, none of them in a committed round.
None of the six failing seeds that were traced on 0.4.0 had a committed round either. They all met leader faults within a deadline of 5 s, so the guess that this gap explains them was wrong.

`_should_await_share_holders` and the planner's wait for restarted sites are now needed only where t = K, but still run elsewhere.

An independent review found no counterexample, by reading and in 4,500 random walks of a site's core. It found that the rank test overlooked a share revealed from an altered ciphertext, which is fixed.
