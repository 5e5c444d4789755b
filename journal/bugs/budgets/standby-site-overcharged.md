# A site on standby was charged 100 times its spending

**Found by** an independent tester who followed earlier leads (a model). A site with the weight 0.1 went on standby in one dataset, and
lost its ledger. It then showed 513% for the 5% that it had spent.

**Cause.** It priced the restored charges with its weight in the current roster, which is 1 without a group.

**Fix and cost.** Charges are [recorded, and never priced again](repriced-ledger.md).

**Test.** `test_a_lost_ledger_is_not_repriced_with_the_current_roster`. Its first version regrouped the site, and passed without the fix.
