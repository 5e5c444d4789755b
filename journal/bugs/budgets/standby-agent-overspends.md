# An agent that returned after its standby overspent the budget

**Found by** an independent tester of the site agent (a model). A suspended agent resumed after a second one had spent most of the
budget, and still submitted its scores: 159% was released.

**Cause.** The budget was checked when work was accepted. A `Sync` in a running process left accepted work as it was.

**Fix.** After a `Sync`, the site withdraws the acceptances that its balance or a study's share no longer covers. It also abstains from
any plan while its balance is negative. That check alone holds the budget, but the log would charge the plan and abort a round.

**Cost.** Those trainings are cancelled.

**Test.** `test_an_agent_that_returns_after_its_standby_stays_within_the_budget`, with and without the withdrawal.
