# An abandonment by a dropout counted against the settings

**Found by:** `benchmarks/result_rule`, whose regret with an always-late group was 0.034 against 0.5.0's 0.027.

**How it showed:** With 4 of 12 sites late, exactly K finished, so one dropout abandoned a confirmation. Settings that had scored 0.51 then won against those with 0.64 at the same sites.

**Cause:** An abandonment with more late than offline sites counted as a failure of the settings. After three of them, the fault's posterior covered the whole region of the optimum, released candidates included.

**Fix:** It counts only if fewer sites finished than in every released confirmation. [An earlier attempt](../../decisions/mean-over-all-sites.md) had removed that condition, since no scripted case needed it.

**Effect:** On the 124 studies of 12 sites in which it was found, the regret fell from 0.067 to 0.064, against 0.058 with 0.5.0. The reported table has other seeds.

**Test:** `test_an_abandonment_counts_against_settings_only_if_too_few_sites_finished`.
