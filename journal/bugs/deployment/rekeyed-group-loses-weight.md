# New keys for a whole group changed its weight in a running study

Found by an independent tester of the operator's tools (a model). All four sites of a group with a weight of 0.4 got new keys during a study with
`record_cap`. Their weight became 1, so they declined, and the study ended for good after 6 of 20 trials.

With `auc`, which the tester suspected, nobody declines. On real processes, a trainer with a constant score had a mean of 0.90 before the new keys
and 0.75 after them, and the search compared both. The group then spent its share, which ended the study after 8 of 30 trials.

**Cause.** `site_weights` is by roster index, and later indices counted as 1. Only a mate with its first key kept the group's minimum.
A site that left and returned gets a later index too.

**Fix.** The signed roster lists each such index with its predecessor, whose weight it takes. The means are now 0.90 and 0.90.

**Rejected.** Matching by name alone would divide the totals that 0.3.0 logged after a new key by other weights, and change those releases.
Matching by name only in studies with a `creation_id` would leave the bug in every study that runs through the upgrade.

**Cost.** Such a roster has format 4. A key that 0.3.0 or earlier replaced keeps the weight that it had there.

**Tests.** `test_a_group_with_new_keys_keeps_its_weight` and `test_signature_covers_the_predecessor_of_a_replaced_key`.
