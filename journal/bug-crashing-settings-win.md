# Settings that crash one site won a study without a baseline

**Found by:** an independent tester of the clients (a model), with a baseline. **Partly open.**

**How it showed:** One of 12 sites crashed for most settings, which removed its low-scoring group. Those settings were released as 0.84, and beat enqueued ones of 0.78
that were better at every site, in 5 of 6 studies on real processes.

**Cause:** Only a baseline was guaranteed a confirmation, and only it was protected by a margin for unequal cohorts.

**Fix:** `search/absent_sites.py` uses the existing cohorts. If sites that often miss complete first rungs are in no release of the winner, the study confirms
the best trial that they trained, and then the winner again, which excludes an outage. If it still lacks them, it needs the baseline's margin over that rival. The same case then failed in 0 of 6 studies.

**A regression of that fix,** found by a tester of the latest fixes (a model): a rival from before an outage counted, so a former winner of 0.80 beat an extension's 0.92.
The rival's confirmation must now lie between two of the winner's. Test: `test_no_start_or_end_of_an_outage_discards_the_optimum_of_an_extension`.

**Cost:** Two further confirmations in sequence, one more per further such candidate, and one or two after a long outage. Settings that a group never finishes can lose although they are better at the other sites.

**Tests:** `tests/search/test_absent_sites.py`.

**Open, each expected to fail:**

- The group's offset exceeds the margin (`test_worse_settings_do_not_win_by_crashing_a_much_lower_group`). At scores near 0.5, an offset of 0.15 passes, and 0.2 failed in 2 of 8 cases.
  Twice the margin would discard a real lead of up to 0.24 with three groups.
- The group misses only confirmations (`test_settings_that_one_site_cannot_train_do_not_win_without_a_baseline`). No release then identifies a rival, and a failed site looks like a late one.

The check also omits groups with under an eighth of the weight, failing regions that under a quarter of the trials reach, and studies that cannot afford two more confirmations.

An independent tester of the latest fixes (a model) showed the unaffordable case on real processes: after an extension by 26 epochs, settings that
crash two of 12 sites won 2 of 6 studies, and 2 of 5 before e096ba3. No test has that trigger.
