# A study waits although K sites respond (open)

Found by an independent tester of the core (a model). With 8 of 12 sites online and no whole group, the open rung was released with a `noise_sd` of
0.26 of the score range, and no other opened.

No fix was built, because P0 outranks availability. A total without a whole group's member, beside the totals with it, says something about that
member. The exposure budget bounds this for life, through more noise. A release with 0.26 needs (0.26 / 0.01)² = 676 repetitions to tell settings 0.01
apart, and each spends budget that never returns. Less noise would break P0. So the study waits, spends nothing, and its notice names the absent sites.

Test: the expected failure `test_a_study_runs_on_k_sites_without_whole_groups`.
