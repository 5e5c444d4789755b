# A site that lost its confirmation counted as finished

A tester (a model) made a confirmation crash at 4 of 12 sites, whose health checks then failed too. The result was confirmed, and listed those sites as having finished the training (bug 159).

**Cause.** A suspended site returns the training to its queue, and the leader marks a training that leaves its slot without a result as lost. `ConfirmationsPlanned.unfinished_sites` omitted
lost sites, on the assumption that a loss is a dropout that the settings cannot influence. The leader cannot know that.

**Fix.** A site names each training that it interrupts in a `Defer` message. Such a site has not finished, and neither has one that lost its result and no longer responds.
What that means for the result is decided by the [result rule](../../decisions/result-rule.md).

**A first version** counted every lost result as unfinished. With 5% dropouts, the median interval of `hospital_week` then grew from 0.039 to 0.167 (one seed), because a dropout's group could have any score.
A real agent loses a result only by an interruption or a restart, so the remaining dropouts are those of the simulated sites.

**Test.** `test_a_site_whose_trainer_interrupted_a_confirmation_has_not_finished_it`.
