# One stopped site made a much worse baseline win

**Found by:** an independent tester of the latest fixes (a model). It was a regression of c7e3db2.

**How it showed:** One of 8 sites stopped after the candidate's confirmation of 0.94. The baseline got 0.80 twice without that group, and won.

**Cause:** With unknown offsets, the margin for unequal cohorts is up to 0.19. Only the baseline was repeated, which cannot equalize the cohorts while the site is down.
No margin is right, since a better baseline without a high-scoring group gives the same releases (bug-unequal-confirmation-cohorts.md).

**Fix:** If the baseline's repeat lacks the group too, a leading candidate's confirmation is repeated or replaced. A candidate that leads at the same sites needs no margin.
The case passes on real processes with both samplers.

**That fix was incomplete,** as another such tester showed: a site that stopped between the baseline's confirmation and the candidate's made 0.80 beat 0.92.
So did an outage that ended before the candidate's repeat. Before a baseline wins by the margin, `_find_outage_check` now repeats the configuration with more sites, and then the other.
The first equalizes the cohorts if the outage continues, and the second if it has ended. The tester's case passes on real processes with both samplers.

**Cost:** Up to three more confirmations. A candidate that always lacks a group looks like an outage until then, so the limit in its test rose from 4 confirmations to 5.
The margin still decides if the study cannot afford them (`test_an_outage_does_not_decide_the_result_if_no_repeat_is_affordable`, expected to fail), or if the group finishes only the candidate's confirmations.

**Tests:** `test_no_outage_interval_makes_a_worse_baseline_win`, `test_an_outage_after_the_first_confirmation_does_not_decide_the_result`.

**No rule can decide the unaffordable case.** A baseline that is 0.03 worse at every site, and one that is 0.03 better at every site while the absent group scores 0.18 higher, give the same releases:
`test_without_a_repeat_a_better_and_a_worse_baseline_have_the_same_releases`. The result therefore has no gain, and says that other settings may be better.
