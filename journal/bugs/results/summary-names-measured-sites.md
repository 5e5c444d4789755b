# The summary said that no release had measured any site

**Found by** an independent tester of the connectors (a model), with one group of four sites, of which one was absent.

**Cause.** The summary also names an absent site's mates, which have next to no weight beside a whole group. Without a whole group, they are the whole result.

**Fix.** It then names only the absent sites.

**Test.** `test_summary_names_the_sites_that_a_provisional_result_has_not_measured`.
