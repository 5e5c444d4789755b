# One faulty site can shift a total or exclude a peer (open)

Known from the design (faulty-sites.md). No fix was built.

- A wrong masked value is distributed exactly like a right one: that is P0. A range proof would bound the shift, but no protocol can tell a false score within the range from a true one.
- If a share does not decrypt, the leader sees the same messages whether its sender or its receiver lies. Telling them apart needs the pair key, which protects their masks, or publicly verifiable secret sharing.
- An invalid escrow of a dropout shows only after the commit. Verifiable sharing would find it earlier, with public-key work for each of 57,000 shares per round.

Tests: the expected failures `test_a_wrong_masked_value_changes_no_total` and `test_a_corrupt_share_does_not_exclude_its_honest_receiver`.
