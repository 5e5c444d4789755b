# A revocation that dissolved the last group ended every study (they now wait; P0 forbids more)

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** After `revoke-site` among 6 sites, a study ended as `budget_exhausted` at 30 to 43 of 100 trials, with the interval [0, 1], and a new one ended with 0 trials.
The command had printed "all sites take part", and `status` showed nothing.

**Cause:** `find_site_shortage` ended a study that all active sites together cannot serve usefully, on the assumption that no returning site can help. The next roster can, and the end pruned the waiting trials for good.

**Fix:** Such a study waits, as it does for absent sites, unless a site has declined it. The command, `kit show`, `status` and the study's notice name the cause and the remedy.
With real processes, both studies waited, and completed with confirmed results after `add-site` of 3 sites. Every audit passed.

**Cost:** Without a new roster, the study needs `study cancel` or `max_seconds` to end. The evaluations that were open are still released, with their true `noise_sd`.

## Why it cannot continue on the remaining sites

Earlier releases give the mean of all 6 sites, and later ones that of the other 5. The revoked site's score is 6 times the first less 5 times the second. No budget limits the precision
of the first, so with N later releases of noise e, the standard error approaches 5 e / sqrt(N). P0 promises at least 0.1 at the default exposure budget. One study of 100 trials has
about 153 releases, which needs e >= 0.25 of the score range, and leaves nothing for any later study. [Other weights do no better](k-sites-without-groups.md): that bound has m = 5 here.

Refusing the revocation was rejected, because a compromised key must always be revocable. `--allow-isolation` runs on at once, if the sites consent to losing the bound.

**Tests:** `tests/virtual/test_dissolved_group.py`, with the expected failure `test_a_study_finishes_without_a_group`, and `test_a_revocation_that_leaves_no_group_names_the_effect_and_the_remedy`.
