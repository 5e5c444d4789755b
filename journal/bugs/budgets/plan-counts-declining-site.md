# `plan` counted a site that would decline

**Found by:** an independent tester of the results (a model).

**How it showed:** It forecast a noise of 0.027, and the releases had 0.054.

**Cause:** The cohorts had every site with a budget, whatever its `minimum_total_noise`.

**Fix:** They have the sites that accept the study.

**Cost:** None.

**Test:** `test_the_noise_is_that_of_the_sites_that_accept_the_study`.
