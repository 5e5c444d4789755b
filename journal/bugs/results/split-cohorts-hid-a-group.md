# Split cohorts hid a slow group's preference

Found by a model tester, with 8 real sites in two groups and no fault. One site was 10 times slower, and its group preferred other settings. 3 of 6 studies confirmed settings 0.06 to 0.09 below the best that they had tried. It was never released.

**Cause.** A [new rule](../../decisions/mid-sized-consortia.md) filled cohorts with split members of next to no weight, so most releases had only the fast group. The search models the other one as an offset.

**Fix.** The rule was reverted. Sparing only groups with a quarter of the sites passed the tester's case, but left the same bias at 20 sites.

**Cost.** Campaigns of up to 40 sites lose a gain of 17 to 29%.

**Wrong guess.** That the held-out regret would show any bias. Its objectives' preferences were too weak.

**Open.** Where K does not need the slow group at all, 0.5.0 and this version confirm such settings too: `test_no_settings_are_confirmed_that_only_the_fast_groups_prefer`.
