# The checker trusts no claim that it can recompute

A review (by a model) listed 17 gaps in the checkers. Four were [shown with broken builds](../bugs/testing/broken-builds-pass-the-seeds.md), and one was [the seeds' coverage](../bugs/testing/seeds-omit-features.md). This file has the others.

| Gap | Now | Test in `tests/checker/` |
|---|---|---|
| It imported the closing window, the lease and the weights' bounds | `bounds.py` has the manual's numbers, and an import contract allows only formats | `lint-imports` |
| It trusted the study's noise and the plans' weights, and charged the last plan's | Terms are compared with the submitted spec, weights with `record_cap`, and the highest weight is charged | `test_terms_that_differ_from_the_submitted_spec` |
| No check of the effective size, or of tracked metrics | Both are recomputed from the plans and ledgers | `test_p1_an_effective_size_below_a_third_of_k`, `test_a_wrong_mean_of_a_tracked_metric_is_reported` |
| P2 knew only means over the records | It has each metric's sensitivity, failed trainings and untrusted models | `test_p2_failed_trainings_that_cost_nothing` |
| One truncated trace excused a site for the whole run | Only in the rounds that overlap the gap | `test_a_truncated_trace_excuses_no_later_round` |
| An offer whose deadline never started was never overdue | It must close after a whole deadline without K sites | `test_an_offer_that_is_never_abandoned_is_reported` |
| A leader could assign exactly K sites, and replace none | An idle site counts if it could have replaced a lost one | `test_a_leader_that_replaces_no_lost_site_is_reported` |
| A leader could cancel what split groups could release | That is a violation, and other cancellations count as excused | `test_a_leader_that_withdraws_what_split_groups_could_release_is_reported` |
| Any lost connection was an outage | Only until 10 s and a handshake after a fault. A site's own processor time is no stall | `test_sites_that_drop_their_connections_without_a_fault_are_no_excuse` |
| Any failover gave the leader the whole window, and 10 s to abandon | The window ends with its last undisturbed 2 s + 6 round trips, and an abandonment is due 1 s after the failover | `test_the_last_gap_and_the_overlaps_of_intervals` |
| A paused replica was absent for 20 s more | Only one that restarts | `test_the_schedule_gives_the_times_without_a_majority` |
| A late `Sync` could postpone an assignment | The earliest repetition counts | `test_a_delayed_sync_does_not_postpone_an_assignment_that_a_site_saw` |
| Each gain of the log's time was compared with the previous one, less all replicas' pauses | Gains add up, and only the leader's pause excuses a lag | `test_small_gains_of_the_logs_time_add_up` |

A withheld report no longer excuses the wait for its training's start, and a failed job excuses only its own trial.
`check_run.py` and `check_history.py` in `experiments/promise_check/` now recompute whether a site could pay before they accept its decline.

## One checker of P4 for the model

| Option | Result |
|---|---|
| Share only the rule, and feed it two sets of arrays | Not built. Most of the rule is how readiness, attempts and queues are derived, and that would have stayed twice |
| Full traces of the modelled sites | Not built. By estimate, 240 sites and 300,000 evaluations are 72 million reports |
| Shared events, with reports only for evaluations that closed without a release | Chosen. The model calls `check_deadlines`, which runs the same classes, if an evaluation is unreleased or open. At 240 sites and 3,188 abandonments that took 66 s with one event per training, and takes 5.9 s with batches. The former check took 1.7 s |

## What the stricter checks found

Each has a test in `tests/virtual/`, which is an expected failure while the bug is open.

- Each new leader restarts the timer of an offer that lacks K sites, so repeated failovers keep it open.
- The leader cancels offers that K sites in split groups could pay for, because it expects a useless release.
- A forward step of the wall clock below 1 s counts as a pause, and a backward one does not, so such steps add up.
- A site repeats a decline for reserved budget after the refund has come, and the evaluation is abandoned.
- After a roster that ends the earlier trials, no trial started for 16 s. That is fixed, and such a roster no longer abandons anything.

## Pinned seeds that pass by their draws

Ten pinned seeds had passed after a shift of their schedules, and not by a fix. Of 10 other draws each, 87049087 fails 7, 84020608 fails 6, 82013302 fails 3, and 91500440 and 7036577 fail 2.
`test_a_schedule_keeps_p4_with_other_draws` expects those failures. The other five fail none.

## Wrong guesses

The first check of offers also covered running deadlines, and reported 12 scripted runs. A leader cannot confirm the log's time without sites, and abandons those evaluations when they return, without a release.
It also reported offers that wait while the sites install a roster, which start again by design.

## What remains

- With faults that are injected by hand, nothing tells a silent leader from a cut link.
- A split site still counts only if it can pay its exposure, because P0 outranks P4.
- A restarted replica gets up to 20 s to vote again, until the product's first update.
- A delay that a scripted test leaves on a link lengthens the allowed reaction for that whole run. No seed has one.
