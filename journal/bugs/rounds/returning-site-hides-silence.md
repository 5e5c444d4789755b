# A returning site made a silent one count as present

**Found** by the seeds' checker: "not abandoned after a whole deadline without K sites", such as seed 970003798.

**How it showed.** An offer's timeout started again, although K sites had never responded. It stayed open for twice its deadline.

**Cause.** Without a quorum, a site counts as silent once a barrier has been unanswered for a hard timeout. That wait began anew whenever the K-th connection changed.
So each returning site made a connected site that had been silent for 16 s count as responding.

**Fix.** A connected site's wait runs from the first unanswered barrier on its own connection. Three of the ten seeds with this failure pass. In the traced others, a needed site answered with a delay of several seconds, or five leaders followed each other.

**Wrong guess.** The same rule for disconnected sites: after an outage, the first plan then left without those that return a moment later (`test_results_that_sites_repeat_after_an_outage_split_no_group`).

**Test.** `test_a_returning_site_does_not_make_a_silent_one_count_as_present`.
