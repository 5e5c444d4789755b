# Which of the scheduler's conditions a test needs

## Problem

Removing any one scheduling rule must fail a test. At `d339344`, 12 of 16 mutations of scheduler and search rules survived.

## Method

Each rule was disabled by hand. Each condition in the files below was then mutated mechanically: one operand of `and`, `or`, `&`, `|`,
`min` or `max` removed, one `&=` or `|=` skipped, or one branch of an `if` or `np.where` forced. Constants and comparisons were not mutated.
A first run recorded in which tests each mutation changes a value. Only those tests ran, the cheapest first, for at most 40 s per mutation
before the new tests, and 26 s more after them. The second pass included the 200 seeds. No test with real processes ran.
The script was not kept.

## The rules

| Rule | Mutation | Failing test |
|---|---|---|
| 1 | Any K sites can serve | `test_no_trial_starts_while_no_group_is_whole_and_the_missing_sites_are_named` |
| 1 | No resignation | `test_a_leader_waits_while_sites_return_and_while_it_has_k` |
| 2 | The lease is always valid | `test_a_queued_training_starts_only_within_a_lease_of_the_request` |
| 3 | An answer shows no omission | `test_an_aborted_round_is_planned_again_at_once` |
| 3 | No bound on a site's backlog | The first test of rule 1, only as a side effect |
| 4 | Pending bitmaps are ignored | `test_a_partial_evaluation_with_a_safe_cohort_waits_no_longer_after_a_reconnection` |
| 5 | A closing window of 3 s | `test_no_evaluation_waits_for_a_reconnection_in_its_closing_window` |
| 6 | One round for all cohorts | `test_cohorts_with_a_spare_site_are_not_retried_with_those_without` |
| 7 | A deadline starts with its offer | `test_a_study_that_waits_for_the_slots_of_another_does_not_end` |
| 8 | No limit on offers | `test_the_leader_stops_offering_while_no_site_answers` |
| 8 | No limit on deadlines | `test_slow_links_get_no_more_evaluations_than_a_closing_window_can_release` |

## The conditions

"Before" is `249ea29`, and "after" is `737be03`, which has the new tests and also a rewritten window and packing.
The last three columns divide the survivors. A result is a run's count of releases, abandonments, plans, rounds or assignments, or its latencies or cohort sizes.

| File | Before | Detected | After | Detected | Changes a result | Changes only a value | Changes nothing |
|---|---|---|---|---|---|---|---|
| `admission.py` | 22 | 13 | 25 | 19 | 3 | 3 | 0 |
| `assignment.py` | 83 | 41 | 83 | 55 | 16 | 11 | 1 |
| `barriers.py` | 13 | 11 | 15 | 11 | 4 | 0 | 0 |
| `closing.py` | 36 | 27 | 36 | 27 | 6 | 3 | 0 |
| `cohorts.py` | 35 | 18 | 37 | 21 | 6 | 8 | 2 |
| `context.py` | 7 | 2 | 7 | 5 | 0 | 1 | 1 |
| `deadlines.py` | 35 | 18 | 39 | 28 | 1 | 8 | 2 |
| `groups.py` | 21 | 12 | 21 | 16 | 4 | 1 | 0 |
| `lease.py` | 5 | 2 | 5 | 5 | 0 | 0 | 0 |
| `packing.py` | 8 | 5 | 13 | 9 | 1 | 2 | 1 |
| `planner.py` | 65 | 26 | 76 | 42 | 18 | 13 | 3 |
| `pool_policy.py` | 58 | 16 | 58 | 17 | 29 | 8 | 4 |
| `progress.py` | 32 | 16 | 31 | 22 | 7 | 2 | 0 |
| `resignation.py` | 20 | 13 | 20 | 17 | 0 | 3 | 0 |
| `scheduler.py` | 46 | 21 | 52 | 21 | 21 | 10 | 0 |
| `serving.py` | 11 | 7 | 11 | 8 | 0 | 2 | 1 |
| `site_directory.py` | 40 | 20 | 38 | 25 | 8 | 3 | 2 |
| `slots.py` | 11 | 7 | 11 | 7 | 3 | 0 | 1 |
| `submission_phase.py` | 40 | 21 | 40 | 28 | 11 | 1 | 0 |
| `window.py` | 24 | 17 | 54 | 34 | 6 | 13 | 1 |
| Total | 612 | 313 | 672 | 417 | 144 | 92 | 19 |

**Every rule has a test, but 255 of 672 mutations of single conditions survive.** For 192 of them the time limit left some tests out, so this is an upper bound.

- `pool_policy.py` is the least tested. Its conditions mostly change how many rounds are prepared, which costs little at 4 to 24 sites.
- No effect was seen for the exclusion of slow or reserved sites from `capable` in `choose_sites`, the last three conditions of `find_overdue`, and the pool's overdue flag while plans flow. They are candidates for deletion.
- Others guard cases that no quick test has, and should stay: a spent exposure budget in one part of a cohort (`can_split`), over 250 sites, and thousands of offers per second.
- Without `is_serving` in `select_eligible`, seed 164 closes 743 evaluations without a release instead of 85, and still passes: the checker does not count futile offers.

## The checker

Faulty leaders showed two excuses that P4 does not give. Both are reported now.

| Faulty leader | Why it passed | Now |
|---|---|---|
| Logs a missed deadline as `cancelled` | Only `abandoned` was judged | A cancellation in a running study is a violation if K sites in whole groups could have released it |
| Plans nothing for 11 of 12 sites with an exposure budget of 0.2 | A split was priced at the base weight | The lowest weight counts beside K / 3 sites in whole groups |

Three seeds had a false violation: an offer was logged as an outage began, and the checker dated it from when sites first saw it. It now takes the
published time, which is the coordinator's word, like a study's end. The checker imports `LEASE_SECONDS`, so a test states the 15 s.
