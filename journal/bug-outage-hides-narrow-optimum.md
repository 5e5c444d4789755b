# An outage hid an extension's narrow optimum

**Found by:** an independent tester of the latest fixes (a model). **Open.**

**How it showed:** With one of 8 equal sites down, an enqueued trial was released as 0.92 and all others as 0.80. In some runs, the default sampler never confirmed it, and 0.80 won without a notice.

**Likely cause:** The surrogate can miss a narrow optimum. The check of a trial's own release should then select it, but gives the worst score to the sites that a partial evaluation lacks.

**Failed attempt:** Counting a release as complete if it has all sites of the latest confirmation. The test still failed.

**Test:** `test_a_narrow_optimum_that_is_released_during_an_outage_is_confirmed`, expected to fail.
