# An outage hid an extension's narrow optimum

**Found by:** an independent tester of the latest fixes (a model).

**How it showed:** With one of 8 equal sites down, an enqueued trial was released as 0.92 and all others as 0.80. In some runs, the default sampler never confirmed it, and 0.80 won without a notice.

**Cause:** The surrogate can miss a narrow optimum, and the check of a trial's own release should then select it. That check gave the absent sites the worst
score in the trial's partial release, and the best score in the winner's interval.

**Fix:** If a confirmation can check the trial, its release loses only what the difference from the winner's cohort can explain, by the regression
on the first rungs. It must exceed the winner's score and noise, without the allowance for missing sites.

**Failed attempt:** Counting a release as complete if it has all sites of the latest confirmation. That left the winner's interval as the threshold.

**Cost:** One more confirmation in some studies with absent sites. In 100 seeded studies each, the mean epochs rose by 6% with an outage and overfitting at the last rung,
by up to 2% with a crashing group, and not at all without a fault. With an outage and a narrow optimum, the mean regret fell from 0.0095 to 0.0083.

**Test:** `test_a_narrow_optimum_that_is_released_during_an_outage_is_confirmed`. The tester's case passed 3 of 3 runs on real processes.

**Open:** The check needs epochs for a further confirmation. Without them, one slow site sufficed for 0.70 to beat 0.90 on real processes.
`test_a_narrow_optimum_with_partial_releases_wins_with_a_small_max_epochs` is expected to fail.

**Failed attempt:** The first planned confirmation went to a trial whose release exceeded all of the incumbent's, and led at their highest common rung. That test then passed.
But an independent tester of study endings (a model) showed a regression without any fault. Settings that peak at the first rung, which the model had correctly pruned,
got the only candidate confirmation, and a baseline of 0.67 beat settings of 0.87 in 7 of 8 studies. The change was reverted.
Test: `test_a_trial_that_peaks_at_the_first_rung_does_not_get_the_only_confirmation`.
