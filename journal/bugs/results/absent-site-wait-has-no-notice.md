# A confirmation awaited an absent site without a notice

**Found by:** a model tester of the core, who killed one of 12 sites near the end of a search.

**How it showed:** The other sites finished the confirmation, and the study then idled for 69 s with neither `wait_reason` nor `notice`. The manual named only the 16 s by which an absent site's lease delays a study's end.

**Cause:** The wait is deliberate, but only the scheduler knew of it.

**Fix:** The closing rule records the absent sites for which alone it holds a confirmation, and the study names them under the `wait_reason` `sites`. The manual states the bound: an absence as long as the search plus four trainings, or the deadline.

**The wait stays.** It at most doubles a study. Without the site, that study's result is provisional, and a repeat costs another training at the slowest site and more budget.
At hospitals with nightly outages, [awaiting absent sites](../../decisions/mid-sized-consortia.md#what-remains) narrowed the intervals by a tenth to a fifth, for about 1% of the time.

**Test:** `test_a_study_names_the_absent_site_that_its_confirmation_awaits`.
