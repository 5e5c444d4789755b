# A short outage wasted a comparison's budget

**Found by:** a model tester of the noise forecast.

**How it showed:** One of 4 sites was offline for 30 s while `evaluate` ran. Both scores were released at once from the other three, with a noise of 0.80 instead of 0.058, and their budget was spent.

**Cause:** Only the offer asked whether a release would be useful. Once K sites had finished, the closing rule awaited no absent site unless some site had a limit on its slots, and then for only four trainings.

**Fix:** A confirmation that awaits every site, which includes a comparison, stays open until its closing window if the ready sites' release would be useless and the assigned sites' would not. `Serving.can_serve` decides both, as it does for the offer.

| Outage after the offer, of a deadline of 700 s | Noise before, without and with a limit on the slots | Now |
|---|---|---|
| 30 to 100 s | 0.80 and 0.058 | 0.058 |
| 200 to 400 s | 0.80 | 0.058 |
| Beyond the deadline | 0.80, after 21 and 118 s | 0.80, after 700 s |

**What remains:** The last row. K assigned sites respond, so P4 requires the release.

**Wrong guess:** That a comparison also opens while the site is already absent. The former expected failure showed that only because it opened the evaluations without the scheduler, whose first rule prevents it.

**A regression,** which the test suite showed: after an outage of every group, the confirmation was released as soon as the first group was whole again, and so lacked 20 of 24 sites. It now waits one more closing window for the others.

**Cost:** Such a confirmation now takes its whole deadline if the site never returns. That needs outages in every group, or nearly so.

**Test:** `test_a_comparison_awaits_the_absent_member_of_the_only_group`, now with the real scheduler.
