# One offline site hid its whole group

**Found by:** a model tester in the role of a researcher (bugs 161 and 162).

**How it showed:** With 1 of 10 sites offline, 10 ms was confirmed for a true 75 ms, a winner of 0.60 beat a baseline of 0.78, and `evaluate` called the worse model better.

**Cause:** The site's four mates had almost no weight. The limit of 15% counted only the site itself, a constraint gave the group an error relative to the *measured* values, and `evaluate` ignored it.

**Fix:** The mates count towards the 15%, and [every estimate](../../decisions/mean-over-all-sites.md) allows for any value in the group. `evaluate` names those sites, and gives the difference at the others separately.
A confirmation that lacks over 30% of the weight through dropouts is repeated, instead of over 50%.

**Wrong guess:** That the interval alone needed the allowance. It reached 108 ms while the probability of at most 60 ms stayed above 99%.

**Cost:** Below 27 sites in groups of 4, one offline site makes a result provisional. At 12 sites with 5% dropouts, studies take about 10% longer. A constraint needs a wider margin while a group has never been measured.

**Tests:** `tests/search/test_unmeasured_sites.py`, `tests/shared_models/test_comparison_cohorts.py`.
