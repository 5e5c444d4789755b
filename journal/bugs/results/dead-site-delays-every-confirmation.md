# Every confirmation awaited a dead site anew

**Found by:** a model tester of the core, with one of 12 sites killed during the search.

**How it showed:** Five sequential confirmations stayed open for 23 s each, although a training took 2 s.

**Cause:** A site is awaited while its absence is shorter than the study's running time plus four trainings. That time includes the earlier waits, so it grew as fast as the absence.

**Fix:** The absence must also be shorter than the running time before the site left, plus 12 trainings. That bounds all waits together.

**Wrong guess:** That four trainings suffice there too. A repeat for a missing group then gave up on a site that returned after 150 s, in `test_a_repeat_for_a_missing_group_awaits_no_slow_group_that_is_measured`.

**Test:** `test_later_confirmations_do_not_await_a_site_that_has_been_gone_for_too_long`.
