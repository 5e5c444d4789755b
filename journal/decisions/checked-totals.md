# Checked totals

## Problem

Nothing checked a masked value. One flipped bit at one site changed a released total by any amount, and P1 made it permanent.
A test that added 2^20 to one site's vector was a known failure. A wrong mask, or a wrong seed in a dropout's escrow, did the same.

## Options

| Option | Verdict |
|---|---|
| Range proofs for every value | About 500 cores at full load. They would stop only the large shifts of a cheater. |
| Range check alone | Misses every flip of the lowest 25 bits or so. |
| A masked checksum, checked after the unmasking; then rounds of zero inputs to locate the site | The first design. Every fault costs a committed round of up to 8,192 evaluations and their charges, because P1 forbids a retry. Bisection takes 8 rounds at 240 sites, and never ends on an intermittent fault. |
| The same, with the masks' syndromes on request after a failure | One round trip locates the site, but the round is still lost, and it needs another request and phase. |
| The GCM tag of each mask, which is computed anyway | Shows that two sites generated the same mask, but not that either added it correctly. |
| **A masked checksum, and each mask's syndrome with the submission** | The leader checks each vector before the commit. A faulty site is then a dropout, and no evaluation is lost. |

## Design

For a vector y of L values and a checksum word, the *syndrome* is G(y) = a_1 y_1 + ... + a_L y_L - y_(L+1) mod 2^64. The a_j are odd, and
follow from the plan digest. A site appends the word that makes G(v) = 0, and masks all L + 1 words. It also sends G(m) for its self mask and for each pair mask.

| Check | When | Catches | Blames |
|---|---|---|---|
| The site's own values are within 10 deviations of their range, and its masked vector passes the next check. Otherwise it abstains, and reports a fault. | At the site | High bits of a score or of noise; values and sums | The site |
| G(masked vector) is the signed sum of the reported syndromes | On arrival | Values, sums, the message | The sender, at its third |
| Both ends report one syndrome for their pair mask | On arrival | Mask generation, pair keys | A dispute; both are dropouts |
| G(unmasked sum) = 0 | Before the release | A self mask, a dropout's escrow, the leader | The leader compares each recovered seed's syndrome with the reported one: the survivor, a dispute, or nobody |
| Each total is within 10 deviations of its range | Before the release | A cheater's large shift | Nobody |
| A share is off its polynomial | When the error correction omits a row | Dealer or holder | A dispute |

A *dispute* has two sites, of which at least one is faulty. A pair's disputes count up to 2. With f = max(c, 1) faulty sites an honest site's count is at most 2f, so
a site above that is faulty. Two sites whose mask always differs take turns, and neither is named. A share is disputed only if the errors in its column are too few for f holders
to have fitted another polynomial to the same secret. An exclusion is a log record, so it outlasts the leader, and ends with the agent's process.

**Detection.** An error in one word is always detected, since its factor is odd. Errors in several words whose lowest wrong bit is k cancel with a probability of at most
2^(k - 63). At k = 63 that is certain for an even number of words, and such a fault would fail every range check without ever being located. Totals need 52 bits, so the
leader discards the top 12, as SPDZ2k does (Cramer et al., 2018). An error that matters then passes with at most 2^-12, and one that also passes the range check, at usual noise, with 2^-31 or less.

## Argument against P0 and P1

**Claim.** The checksum word and the syndromes add nothing to the view of a coordinator and its colluders, whatever they do.

1. A mask is AES output under (seed, plan digest). Write it as (m, r), where r is its last word, and let g = G(m, r) = a.m - r. The map from (m, r) to (m, g) is a bijection. So for
   a seed that the adversary lacks, g is uniform and independent of m and of all other masks. For a seed that it has or later gets, it can compute g itself.
2. An honest site has G(v) = 0, so its checksum word is a.(y_1..y_L) minus the signed sum of its g's: a function of the masked values and the g's.
3. So a simulator extends the view of the former protocol by drawing one uniform g per unknown mask, and computing the rest. A seed that is revealed later is handled as for the masks themselves, by
   the same hybrid over the generator's outputs.
4. One mask never gets two syndromes: the factors and the nonce both follow from the plan digest, and a site submits once per round id. This matters. With the nonce removed, two plans give two equations in one mask,
   and the rank test then finds single scores where it formerly found only mixed sums.

The rank test has the checksum word and every syndrome as further equations, and finds a single score once the checksum word is unmasked.

A rejected site has submitted and is a dropout, which double masking allows: its self mask is never revealed. The rules for confirming, locking and revealing are unchanged. A failed total
has been committed, so it is abandoned and never planned again; the leader has seen it, which P1 allows once. A site's own range check depends on its score with a probability below 4e-22 per value.

**A faulty site could leak its own bits,** until it [checked its own vector](../bugs/rounds/faulty-site-leaks-bits.md). A fault that drops a mask and its syndrome alike could always leak more.

**Partitions.** If parts of a vector get self masks of their own, each part needs its own checksum word, or the released sum's word would disclose a combination of the withheld totals. One
syndrome per pair can still cover all parts, because it is a sum of uniform words.

## What a cheater can still do

The factors are public, so a site can submit any values with a right checksum. It shifts a total anywhere within its range, or beyond it, which loses that round without naming the site.
Zero-input rounds would not name it either, since it would behave in those. It can dispute one peer's mask, and so keep that peer out of every other round. A flip of a low bit before the checksum is
a wrong score, which no protocol can see.

## Cost

At 240 sites and 1,000 evaluations, three alternating runs of `benchmarks.aggregation` on a loaded machine:

| | Before | After |
|---|---|---|
| Fixed upload per round, bytes | 24,937 | 26,869 |
| A site's submission, ms | 3.12, 2.56, 3.14 | 3.43, 3.48, 3.22 |
| The leader's receipt of all submissions, ms | 51, 37, 54 | 57, 59, 78 |

No round trip is added. By itself, a mask's syndrome takes 8 to 16% of the time of its generation. Over the first 50 s of the reference campaign in virtual time, with two seeds, the median latency
was 2.72 and 2.70 s before and 2.64 and 2.60 s after, and the p99 3.67 and 3.61 s against 3.63 and 3.58 s. The model counts the bytes, but not the CPU time.

## Wrong guesses

- Omitting the same side of every persistent dispute in one round left fewer than K sites, and no plan ever consumed that round. Only the test on real processes hit it.
- An excluded site that kept reconnecting counted as expected, so each confirmation waited for it until its closing window.

## A stall that the real-process test found

It timed out in 1 run of the whole suite, and in 2 of 12 parallel runs. Once two sites took turns, the closing rule still awaited the omitted one, which was ready and connected. So an
evaluation waited for its closing window, for a round with both that never came. The virtual tests had short deadlines, and missed that. A disputant outside the next round is now not awaited.
