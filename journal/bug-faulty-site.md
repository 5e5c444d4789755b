# One faulty site can shift a total or exclude a peer (partly fixed)

Known from [the design](faulty-sites.md).

## Fixed: a share that does not decrypt

The leader dropped whichever of its sender and receiver had the lower index. With 4 sites and K = 3, three of the four possible senders got
their honest receiver excluded. If such a sender then submitted nothing, every evaluation was abandoned although K honest sites responded.

A tie now drops the sender. A single faulty sender is part of every conflict, so it is the only site that leaves. A receiver that lacks
the shares of two honest senders still leaves itself.

**Cost.** A receiver that falsely denies exactly one share always excludes that sender, where it depended on their indices.

## What remains, and why

- **A false denial.** Compare a sender that encrypts garbage with a receiver that denies a valid ciphertext. Without the pair key, the leader
  cannot distinguish the two, so any rule that drops one of them is wrong in one case. Disclosing that key would expose the pair's masks and shares
  in every round of their sessions. Keeping both was not built: K responding sites could then hold only K - 1 shares of a secret after the commit.
- **Shares that decrypt, but are wrong.** Each share alone is uniform, so no receiver can reject it. The leader may learn only one of a site's two
  secrets, and the commit decides which. A check before the commit must therefore verify shares without disclosing them. That is verifiable
  secret sharing, a cryptographic primitive that this project does not write. The survivors repair such a round, unless one of them and the sender both drop out.
- **A wrong masked value** is distributed exactly like a right one: that is P0. A range proof would bound the shift, but no protocol can tell a false score within the range from a true one.

Tests: `test_a_corrupt_share_excludes_only_its_sender`, and the expected failures `test_a_wrong_masked_value_changes_no_total` and
`test_a_false_report_of_a_missing_share_does_not_exclude_its_sender`.
