# Shamir shares derived from the pair keys

## Problem

Each site sent every peer 48 bytes of encrypted shares per round, and the leader routed all of them: 48 MB in
and 48 MB out at 1,000 sites.

## Design

A polynomial of degree K - 1 is fixed by its secret and K - 1 shares. The K - 1 roster positions that follow
the dealer, in cyclic order, derive their shares from the pair key. The dealer interpolates the other n - K,
and encrypts them as before. Reconstruction, commitments, stored secrets and the log are unchanged.

## Security argument

1. **The distribution is that of Shamir sharing.** For a fixed secret, K - 1 shares and the K - 1 random
   coefficients determine each other, so uniform shares give a uniform polynomial. A position without a session gets
   fresh random shares.
2. **The shares are pseudorandom and independent.** They come from the keystream of the pair's AES-GCM cipher. The
   nonce is (round id, table digest, one byte), and that byte separates the two directions, and the streams from the
   messages. Each of the two secrets has its own 40 bytes of the stream. The tag is discarded. Revealing a share
   discloses keystream that serves nothing else.
3. **Sampling is unbiased.** A share is the first 8 of 20 16-bit words that are below 65521. Fewer than 8 remain
   with a probability below 2^-140.
4. **A colluder learns only its own shares,** as before. It knows them early, and can influence them by choosing its
   session key, but they do not depend on the secret. Any K - 1 shares are still independent of it.
5. **A session deals once per round id and table.** Two dealings would share K - 1 points, so one other holder could
   compute the difference of their secrets. The session key is never stored, and `SiteRounds` creates each round id
   once per session, also for a late plan. The nonces of the encrypted shares needed the same rule already.

**One property is lost.** A site no longer knows that each participant has escrowed: for K - 1 of them it takes the
coordinator's word. A lying coordinator can list a site that never opened the round, or did so with another table.

- That site cannot be a survivor, because a self-mask share needs its proof of a submission under the plan digest,
  which covers the table.
- As a dropout, it makes the holders reveal shares of its escrow secret. If it never deals under this table, these
  are random values. If it deals later, the coordinator has what an earlier escrow would have given it, since an
  escrow depends on nothing else in the round. Each holder still reveals only one kind of share per site.

`list_a_participant_that_has_not_escrowed` runs these cases under the rank test, with a late escrow and submission.
The exhaustive model was not run again. Its cryptography is ideal, so it would not cover points 1 to 4.

## Measurements

`python -m benchmarks.aggregation links`, `python -m benchmarks.aggregation steps --site-count 1000` and
`python -m benchmarks.gateway`. Versions alternated three times on a shared 32-core AMD EPYC.

| Per round | Before | After |
|---|---|---|
| 240 sites, bytes: `Escrow`, `Shares` | 15,433, 11,572 | 7,753, 3,892 |
| 1,000 sites, bytes: `Escrow`, `Shares` | 64,073, 48,147 | 32,057, 16,131 |
| 1,000 sites, leader ms: receiving escrows | 25, 41, 35 | 22, 25, 15 |
| Routing | 42, 36, 37 | 5, 4, 4 |
| Passing both messages to and from the gateway | 60, 58, 54 | 26, 23, 27 |
| Gateway workers, ms | 242, 242, 239 | 133, 118, 131 |

Decrypting the sealed shares, whose code did not change, went from 29, 27, 33 ms to 56, 42, 41. The probable cause
is that it no longer reuses the pages of the large share matrix; that was not confirmed. A site's CPU time is the same
(18.7 and 18.9 us per release in `benchmarks/site_replay.py`). `Shares` always has n - K rows, so it grows when fewer
than n - K sites escrow.

## Not adopted

- **Verifying the signatures of submissions in threads.** They are now the leader's largest protocol cost, at 84 to 95 ms
  per 1,000. Batches of 50 took 54 to 77 ms, and of 200 took 47 to 58. Only one batch at the commit gains
  much (30 to 37 ms), and an invalid signature would then change the survivors after they were chosen.
- **Deriving the key shares of `SealedShares` too** would save 11 kB of the 98 kB that a site of 1,000 uploads per
  round. Its pads are 16 uniform bytes, which leaves no spare words for rejection. Not built.
