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

**Without epochs for a further confirmation,** that check cannot run. On real processes, one slow site sufficed for 0.70 to beat 0.90. The first planned confirmation then goes to a trial
whose release exceeds all of the incumbent's by more than the noise and the cohorts explain. It must also lead at their highest common rung, in the same period. Without those two conditions,
a rising curve or a change of the sites selected worse trials. Of 216 seeded studies with a narrow optimum and a small `max_epochs`, 3 improved and none got worse.
Of 288 whose early rungs mislead, 4 improved and 3 got worse. Test: `test_a_narrow_optimum_with_partial_releases_wins_with_a_small_max_epochs`.
