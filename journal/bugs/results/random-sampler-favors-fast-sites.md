# The `random` sampler favored releases without a slow, low group

**Found by:** an independent tester of the clients (a model).

**How it showed:** One of three groups was slower and scored 0.2 lower. A trial with 0.773 at all sites lost to one with 0.733, in 8 of 9 studies.

**Cause:** That sampler ranked raw means, so the releases without the slow group, at 0.80, led.

**Fix:** It subtracts the groups' offsets, from a ridge regression over the latest 256 first rungs. The offsets apply only if they are significant
without the highest and the lowest score. Otherwise one outlier with a dropout would be taken for that group's offset. The result's interval does not use them.

**Cost:** One singular value decomposition per advice, if the cohorts differ.

**After a change of the sites,** only the periods' levels were subtracted. The regression now uses the differences within each period, and both corrections apply
(`test_the_random_sampler_corrects_for_a_low_group_after_a_roster_change`).

**What remains:** An offset that is small against the settings' effect is not detected. The result rule allows for it, and the promotions do not.

**Test:** `test_the_random_sampler_does_not_favor_releases_without_a_low_group`.
