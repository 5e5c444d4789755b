# A site that lost its confirmation counted as finished

A tester (a model) made a confirmation crash at 4 of 12 sites, whose health checks then failed too. The result was confirmed, and listed those sites as having finished the training (bug 159).

**Cause.** A suspended site returns the training to its queue, and the leader marks a training that leaves its slot without a result as lost. `ConfirmationsPlanned.unfinished_sites` omitted
lost sites, on the assumption that a loss is a dropout that the settings cannot influence. The leader cannot know that.

**Fix.** Only a reported result counts as finished. What an unfinished site means for the result is decided by the [result rule](../../decisions/result-rule.md).

**Test.** `test_a_site_that_lost_its_confirmation_is_logged_as_unfinished`.
