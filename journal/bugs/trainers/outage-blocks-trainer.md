# A short outage during a diagnosis blocked the whole trainer

**Found by:** an independent tester of [the outage fix](trainer-outage-ends-study.md) (a model). No release had this bug.

**How it showed:** The data were unavailable for 0.7 s while 4 sites diagnosed a crash at 0.7 < x < 0.8. All of them stored "not served with
any settings", and every study ended as `insufficient_sites`.

**Cause:** `list_blocked_regions` reported a suspension as a region without conditions. Once another slot could suspend the trainer during a
diagnosis, the diagnosis stored that list. The same list made it drop the other failures, and hid `max_failed_trainings` during a suspension.

**Fix:** The list has only stored regions. An outage also makes probes fail, which widens the region, so a diagnosis stops at a suspension and
starts again after a passed check. It does so only once, because its own probes can cause the outage.

**Cost:** The repeated probes. An outage that only probes meet, and that ends before the diagnosis does, can still widen the region.

**Test:** `test_outage_that_ends_during_a_diagnosis_does_not_widen_its_region`, `test_failure_limit_is_enforced_during_a_suspension`.
