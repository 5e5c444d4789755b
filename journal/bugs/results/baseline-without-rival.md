# The baseline won a comparison that was never made

**Found by:** an independent tester of the results (a model).

**How it showed:** All candidates' confirmations timed out. The study said that no trial beat the baseline of 0.425, although its last-rung
releases reached 0.900.

**Cause:** The best of no candidates was the baseline itself, and the difference of 0 counted as a result.

**Fix:** A gain needs confirmations of both. A trial whose release is clearly better than the confirmed winner is recommended unconfirmed.
The notice counts the failed confirmations.

**Cost:** `gain` can be null although `is_baseline` is true.

**Test:** `test_a_baseline_without_a_confirmed_rival_has_no_gain`.

**Second round:** A tester of the fix (a model) found that it caused a new bug. A release from an outage or a lucky seed beat all
confirmations, although each of those had fallen short of its own release. A complete evaluation had also counted as having every site.
The bound now uses the cohort's weights, and must exceed the confirmed settings' own releases. Test:
`test_releases_that_confirmations_do_not_reproduce_cannot_win`.
The same tester showed that the baseline also "won" against a confirmation that lacked a late, high-scoring group. Its gain is now null
if unfinished sites could reverse the order. Test: `test_baseline_has_no_gain_if_late_sites_could_reverse_the_order`.

**Third round:** A tester (a model) showed that this check covered only the candidate with the best estimate, while the late group belonged
to another one's confirmation. It now covers every confirmed candidate, also those that `study confirm` did not repeat. Test:
`test_baseline_has_no_gain_if_late_sites_could_favor_any_candidate`.
