# A large common overfit discards the confirmed optimum (open)

**Found by:** an independent tester of the search (a model).

**How it showed:** All settings lose 0.2 at the last rung, and `max_epochs` allows one or two confirmations. 6 of 6 studies recommended an
unconfirmed trial, up to 0.014 worse than the confirmed one, with an estimate that omits the loss. The interval covers the true score.

**Cause:** `_find_challenger` takes a shortfall of over `MIN_COLLAPSE` for the winner's own.

**Why it stays:** With one confirmation, no rule can be right in both cases. If only the settings near the optimum fall by 0.2, the study has exactly
the same releases, and the unconfirmed trial is the right result: `test_a_local_collapse_has_the_releases_of_a_common_overfit_and_does_not_win`.

| Regret of the result, `max_epochs = 90` | All settings lose 0.2 | Only those near the optimum do |
|---|---|---|
| The confirmed settings | 0.000 | 0.199 |
| **The unconfirmed trial** | 0.007 | 0.006 |

A second collapse is weak evidence. With a cliff at x = 0.7 and `max_epochs = 130`, 5 of 8 scripted studies also ended with an unconfirmed trial after their confirmations collapsed.
Equal losses would tell the cases apart only without seed noise, so that test was not built.

**Test:** `test_a_large_common_overfit_leaves_the_confirmed_optimum`, expected to fail.
