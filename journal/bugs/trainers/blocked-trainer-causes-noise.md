# One blocked trainer turned a study into noise

Found by an independent tester of failovers (a model). One of 6 sites blocked its whole trainer, after damage to its health record or at `max_failed_trainings`.
Up to 84 of a study's 91 releases then split groups, with a `noise_sd` of 0.6. The result was unconfirmed, and the five other sites lost a third of their exposure budgets.

**Cause.** The site declined each offer as a failure of its settings. So the leader kept counting it among the sites that can serve the study, and kept offering.

**Fix.** A site declines for a fully blocked trainer as for a suspended one. The study waits if the others allow no useful release, and its notice names the site.
In the tester's script, with each trigger, it now has a confirmed result after `site clear-alarms`. 3 and 4 releases were still noisy, and took up to 2% of an exposure budget.
That fits the 4 evaluations that the site could have accepted before the block.

**Cost.** A study whose own settings get the trainer blocked at many sites now waits for their operators, where it ended with `trainer_failures`.
A blocked region, however large, still counts as failures.

Tests: `test_a_fully_blocked_trainer_is_suspended_until_its_block_is_cleared`, and for the leader's part `test_a_study_waits_for_suspended_trainers`.
