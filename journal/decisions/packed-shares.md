# Packed shares

## Problem

A secret is 8 elements of GF(65521), and each element had its own polynomial. So a share, and each pad that encrypts one, had 16 bytes. Six such fields per peer made up
85 of the 109 kB that a site of 1,000 uploads in every round, which is 0.44 s of its link and 109 MB at the leader. That fixed cost limited the leader to one plan every 3.2 s.

## Options

| Option | Verdict |
|---|---|
| A threshold PRF instead of pads | 2.9 s of the leader's CPU per round at 240 sites |
| Committees or a sparse graph | Not any K sites finish a round |
| Pack all polynomials, and keep the thresholds t and K (the prototype) | K - 7 sealed messages and 2^112 guesses, or K - 1 and 65,521 guesses, open the shares. That lowers the *confirmation quorum*, on which P1 rests within and across rosters. It needs 2(K - 7) > n + c, and makes a total computable that only K - 1 sites have confirmed. |
| **Pack the round secrets at t, and the sealing key at K + 7** | The quorum stays exactly K. Near K, the leader asks for an unpacked key. |

## Design

A *packed* sharing (Franklin and Yung, 1992) with threshold T puts the 8 elements at the points 0 to -7 of one polynomial of degree below T. A share is one element, 2 bytes.
T shares yield the secret, and T - 8 are independent of it. Each share in between discloses one element's worth, 16 bits.

1. **Round secrets** keep the threshold t, because P4 allows no higher one. They are packed if the roster has at least 64 active sites, and t - 8 >= max(c, 1). Both are constants of the signed roster.
   The t - 8 sites after the dealer derive their shares. Submission pads have the size of a share.
2. **The sealing key** is packed with the threshold K + 7 if the `Commit` asks for that, and is otherwise shared as before. Confirmation pads have the size of a key share.
   The leader asks for it if the roster packs, if 90% of the submitters would suffice, and if no evaluation of the round is in its closing window. If fewer than K + 7 then answer, the separate confirm and reveal steps finish the round with any K.
3. MACs, signatures, seeds, commitments and keys keep their sizes. A round that a log of format 4 has committed is finished with its unpacked shares: the length of a site's stored secrets shows their form.

## Argument against P0 and P1

The [former argument](share-threshold.md) uses the sharing in two statements. Both still hold, and no rule of a site changes.

**A. Without K confirmations of a site's own statement, its sealed message discloses nothing.** Each key share is XORed with a pad of its own length, which only that share's holder can disclose. With at most K - 1 confirmers, colluders and the sender included,
the adversary has at most K - 1 = (K + 7) - 8 shares, which are independent of the 128-bit key. So the authenticated ciphertext offers nothing to test but guesses of the whole key.

**B. The colluders' shares are independent of a round secret.** They have c <= t - 8 of them. By A and the former argument, honest shares leave for one statement per round id, and are of one kind per dealer. Of the other kind, the adversary has only those c.

**C. A short pad is no credential.** A pad is never checked, so it cannot be guessed by itself. It is a one-time pad of one share, and a guess can be tested only against a commitment or a GCM tag, which needs the whole secret. For a survivor that did not submit under this plan,
all honest holders' pads are unknown, so B applies although their messages are open. Pads of different pairs, directions and statements are independent, so guesses do not carry over between messages.

**D. The coordinator may choose the key's form for each site.** A site seals once per round id, and repeats those bytes. A 2-byte pad is a prefix of the 16-byte pad of the same pair, direction and statement, and only a site that has confirmed that statement discloses either.
A already counts each such site as having disclosed all 16 bytes.

**E. Derived shares.** For a fixed secret, t - 8 shares and the polynomial's randomness determine each other, so uniform derived shares give a uniform sharing. Each is the first accepted word of the same 40 bytes of keystream as before.

**F. An altered ciphertext** changes only the same bits of the held share, as before.

**G. The form of stored shares** is fixed when the site deals or restores the round, and does not depend on the plan. A late plan of an earlier version cannot change it.

## Costs

| n, K, c | t | Colluders who learn nothing of a secret: before | Now | Promised |
|---|---|---|---|---|
| 64, 43, 6 | 22 | 21 | 14 | 6 |
| 240, 160, 24 | 80 | 79 | 72 | 24 |
| 240, 60, 24 | 60 | 59 | 52 | 24 |
| 1,000, 667, 100 | 334 | 333 | 326 | 100 |
| 240, 133, 24, and fewer than 64 sites | | Not packed | | |

- Each further colluder removes 16 of the 128 bits, so about t - 4 can search the rest.
- A curious coordinator can compute an abandoned total from about t - 4 `Reveal`s in flight at the deadline, instead of t. Each of them still follows K confirmations. Sealed shares still need K messages, and a packed key about K + 3.
- If between K and K + 6 sites answer a `Commit` that asked for a packed key, the round takes a timeout and two more round trips.

An independent review approved the argument, and read the site's code. It added one condition: the unpacked key in a closing window, where the fallback would cost the deadline.
`tests/lying_coordinator/test_packed_shares.py` counts one disclosed bit as the whole secret. It detects a key threshold of K + 6, and one colluder above t - 8. The former rank test could not serve: it identifies a share by its value, and values of 2 bytes collide.

## Measurements

Fixed bytes per round and site, from `python -m benchmarks.aggregation links`:

| | 240 sites: before | Now | 1,000 sites: before | Now |
|---|---|---|---|---|
| `Escrow` | 9,033 | 4,581 | 37,385 | 18,765 |
| `Submit` | 5,862 | 2,502 | 24,102 | 10,102 |
| `SealedShares` | 11,584 | 1,504 | 48,064 | 6,064 |
| Up, with reports and transport | 30,248 | 11,732 | 116,394 | 39,004 |
| Down, with transport | 7,877 | 3,273 | 24,960 | 5,646 |

The three messages have 35 kB at 1,000 sites, not the prototype's 28 kB, which had no mask syndromes (8 kB). The pair seeds are 16 kB of the rest. In a closing window, the unpacked key adds 28 bytes per site.
At 240 sites, decrypting the sealed shares takes the leader 2.5 to 3.8 ms instead of 6.0 to 6.5. The sites' CPU time is unchanged within the noise.

By itself, over 55 s of the reference campaign in virtual time, packing took a round from 1.89 to about 1.73 s at the median, and the p99 latency from 3.76 to 3.68 s (one seed).

**The interval of rounds** is halved for packed rosters, down to 0.6 s. At 240 sites, cutting it from 0.53 to 0.31 s gained only 0.09 s at p99 in virtual time, for 29% more rounds, so it stays. [The release path](release-path.md) has the figures for 1,000 sites.
