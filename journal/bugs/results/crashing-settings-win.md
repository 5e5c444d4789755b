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

## Reported failures

That check omits groups with under an eighth of the weight, failing regions that under a quarter of the trials reach, offsets above the margin, and studies that cannot afford two more confirmations.
An independent tester of the latest fixes (a model) showed the last case: after an extension by 26 epochs, settings that crash two of 12 sites won 2 of 6 studies.

**Cause:** The leader knew that those trainers had failed, but logged the sites only as unfinished.

**Fix:** `ConfirmationsPlanned` names the failed sites. Settings with such a site lose to a rival that it finished, unless they lead at the worst score for its group.
The study confirms the best trial that the site trained, the rival again if it is older, and the failing settings once more, as far as it can afford that.
The last two exclude a site that has begun to fail at everything, and a single failure. The notice names the failures. The tester's case passed 5 of 5 studies, of which two confirmed the crashing settings.

| Results with crashing settings, of 100 seeded studies at 12 sites | Before | After |
|---|---|---|
| No limit | 33 | 2 |
| With a baseline | 23 | 1 |
| `max_epochs` of 4 to 7 last rungs | 49 | 23 |
| The same, extended by 26 epochs | 64 | 15 |
| An extension enqueues an optimum that crashes | 68 | 1 |

**A regression,** found by an independent tester of this fix (a model): after one transient failure, a study with a small `max_epochs` confirmed only a rival, and 0.60 beat 0.90.
Settings now lose only if the site failed them twice, so their repeat comes first. The table is from before this change; its first four rows then had 2, 3, 36 and 41.
That also covers a site that fails once and goes offline. In a third case, a site that failed at all settings made every challenger ineligible.
Tests: `test_one_failure_does_not_discard_the_optimum_with_a_small_max_epochs` and the two after it.
Two attempts accepted one failure if the site was also in none of the settings' releases. A slow site met both, so they were removed.
**That reopens the tester's extension** if it cannot afford the repeat: `test_crashing_settings_do_not_win_an_extension_with_a_small_max_epochs`, expected to fail. The notice now names the failure.
[A later fix](failing-site-keeps-worse-settings.md) also requires a success of the site between two failures.

**Cost:** Further confirmations in sequence, and a field in a record and in the snapshot. Settings that one site cannot train lose although they are better at the others:
if a crash counted as the score that the site would have had, the mean regret rose by 0.003 to 0.006, and by 0.07 in the last row. So can settings of which a site falsely reports failures.

**Tests:** `tests/search/test_failed_sites.py`, `test_a_reported_failure_of_a_confirmation_is_logged_and_in_the_notice`.

**Open, each expected to fail:**

- No rival is confirmed, because none is affordable (`test_crashing_settings_do_not_win_with_the_only_affordable_confirmation`), or the site misses only confirmations,
  so that no release identifies one (`test_settings_that_one_site_cannot_train_do_not_win_without_a_baseline`).
- The site is late and reports no failure, and its group's offset exceeds the margin (`test_worse_settings_do_not_win_if_a_much_lower_group_is_always_late`). At scores near 0.5, an offset of 0.15 passes, and 0.2 failed in 2 of 8 cases.
  Twice the margin would discard a real lead of up to 0.24 with three groups.
