# New sites could release an earlier roster's rung again

It was a documented limitation, whose expected-failure test had been deleted without a fix. A model reviewer argued that it has one. When 4 sites grow to 12, K is 8, and the 8 new sites
accepted a study and trial number that the first 4 had released.

## Cause

A new site has no record of earlier trials, and nothing in a trial said under which roster it had started.

## Options

| Option | Verdict |
|---|---|
| Put the roster version in every trial number, and serve an earlier number only if the ledger has it open | Every change, even a new key, would make the numbers jump. New sites could serve no open trial, and neither could a site that missed the last update. |
| Require enough earlier sites among the survivors of a continued trial | It keeps the trials, but P4 would then need particular sites, and the planner and every confirmer a second floor. |
| **The signed roster starts a new range of numbers, only if its quorums need not overlap the earlier ones** | Small changes cost nothing. It uses what a restore already does. |

`unlocked_site_count` bounds the sites that lack a lock of any one earlier release: the larger of its last value and n - K, plus the sites that have become active. If that plus c reaches the new K,
the roster sets `first_trial_version`, and the count restarts. Sites decline the numbers below that version's range, which no earlier roster's site accepts.
The bound is conservative, since it assumes that no unlocked site has left. A roster that trusts the coordinator starts no range, and passes the count on.
A roster that 0.5.0 changed has no count, and does not say when its sites joined, so all of them count. Otherwise 4 sites could grow to 8 before the upgrade, and to 12 after it, within one range.

## What becomes of the unfinished trials

K new sites cannot tell an open evaluation from a released one, so they serve both or neither under its old number. An honest leader knows which are unreleased, and needs no old number for them.

| Option | The 4 deterministic seeds below 1,500 with such a change |
|---|---|
| Abandon the open evaluations, and prune the waiting trials (the first fix) | All 4 abandoned evaluations while K sites responded, and studies opened nothing for 7 to 10 s while the prunes awaited the leases |
| Close them, and enqueue their settings as new rows | Not built. The released rungs would be charged again, and every driver would need a rule for the copies. |
| **Keep the row, and give it a number of the new range at the sites** | Nothing is abandoned, and no study stalls |

The sites' number is the row plus the larger of the trial's own offset and the roster's. No message and no rule of a site changed: to a site it is a new trial, which a coordinator could always open with any settings and at any rung.
Users keep the old number, so a published release never moves. The trial's own offset stays as it is, because a restore that is found later tells its trials by it.

## Wrong guesses

- That P1 and P4 conflict here. They do only if a trial must have the same number for users and sites.
- That the count could restart at a roster that trusts the coordinator, since its sites consent. A model tester found that no site has to install that roster: after K = 2 in between, 4 sites grew to 12 within one range of numbers.

## Cost

No bytes in a round and no exposure. With the default K and c, a consortium can grow by about two thirds before one change starts a new range.
The earlier sites then lose the checkpoints of the unfinished trials, which the new sites lack anyway.

Tests: `test_a_trial_is_not_released_again_under_the_next_roster` with its restored case, `test_any_two_rosters_that_share_trials_have_overlapping_quorums`,
`test_a_roster_that_trusts_the_coordinator_hides_no_new_sites`, and `tests/virtual/test_restarted_trials.py`.

A stored count is at least 1, which tells it from a roster of 0.5.0. A first version also compared that 1 with K, so adding a third site to two restarted every trial without need.
`test_checkpoints_survive_a_roster_change_and_the_model_a_cancellation` caught that.
