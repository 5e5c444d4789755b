# One faulty site can shift a total or exclude a peer (partly fixed)

Known from [the design](../../decisions/faulty-sites.md).

## Fixed: a share that does not decrypt

The leader dropped whichever of its sender and receiver had the lower index. With 4 sites and K = 3, three of the four possible senders got
their honest receiver excluded. If such a sender then submitted nothing, every evaluation was abandoned although K honest sites responded.

A tie now drops the sender. A single faulty sender is part of every conflict, so it is the only site that leaves. A receiver that lacks
the shares of two honest senders still leaves itself.

**Cost.** A receiver that falsely denies exactly one encrypted share always excludes that sender, where it depended on their indices.

## Fixed: a false denial of a derived share

The tie also dropped the sender of a share that has no ciphertext. Each site derives the shares of the K - 1 sites before it from their pair keys, so it lacks one only if
that session key has a low order, and then every site lacks it. A receiver that alone denies such a share is now dropped itself. With 240 sites and K = 160, a faulty site can exclude
one of 80 peers instead of one of 239. This costs nothing, and changes no message. It was tested in virtual time only, since no unchanged agent sends such a report.

## What remains, and why

- **A false denial of an encrypted share.** Take a run in which sender s encrypts garbage for an honest receiver r, and one in which r denies the valid ciphertext of an honest s.
  Without their pair key, a valid ciphertext is indistinguishable from garbage, so the leader acts the same in both. Each of its choices fails in one of them:

  | The leader | Fails because |
  |---|---|
  | Drops s, or both | s is honest in the second run |
  | Drops r | r is honest in the first run |
  | Keeps both | In the first run, let s drop out after the commit and exactly K sites answer, r among them. They hold K - 1 shares of its secret, so a committed round is lost. Dropping s releases it. |
  | Has a site disclose the cipher's key | That key encrypts and derives the pair's shares in every round of their sessions. A lying coordinator could claim a dispute with each peer of s, and learn both secrets of s (P0). |

  The first three were run in virtual time, with 4 sites and K = 3, as changes of `select_participants`. In the first run, s also withholds its submission.

  | The leader | s encrypts garbage | r denies a valid share |
  |---|---|---|
  | Drops s (kept) | 6 of 6 evaluations are released | 6 of 6, without the honest s |
  | Drops r | 0 of 5 | 6 of 6, with s |
  | Keeps both | 0 of 5 | 6 of 6, with s |

  Both alternatives keep the honest s, but break P4.
  A signed complaint, with signed ciphertexts under one key per round, would settle it. That is a new cryptographic exchange, and was not built.
- **Shares that decrypt, but are wrong.** Each share alone is uniform, so no receiver can reject it. The leader may learn only one of a site's two
  secrets, and the commit decides which. A check before the commit must therefore verify shares without disclosing them. That is verifiable
  secret sharing, a cryptographic primitive that this project does not write. The survivors repair such a round, unless one of them and the sender both drop out.
- **A wrong masked value** is distributed exactly like a right one: that is P0. A range proof would bound the shift, but no protocol can tell a false score within the range from a true one.

Tests: `test_a_corrupt_share_excludes_only_its_sender`, `test_a_false_report_of_a_missing_share_does_not_exclude_its_sender`, whose case with a ciphertext is an expected failure,
and the expected failure `test_a_wrong_masked_value_changes_no_total`.
