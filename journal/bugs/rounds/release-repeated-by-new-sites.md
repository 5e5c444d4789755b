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
The leader abandons the open evaluations, prunes the waiting trials, and numbers new trials from that range. The bound is conservative, since it assumes that no unlocked site has left.

Between rosters that do not tolerate a lying coordinator, nothing ends: the sites have consented to trust it.

## Cost

No bytes in a round, no latency and no exposure. With the default K and c, a consortium can grow by about two thirds before one change ends its unfinished trials.
That change abandons evaluations although K sites respond, and no study assigns anything until the prunes' leases have ended, for up to 16 s.
P1 and P4 conflict here: K new sites cannot tell an open evaluation from a released one, so either they serve both or neither.

Before rosters that trust the coordinator were exempt, 17 of the 158 deterministic seeds below 1,500 with a roster change ended their trials, all with 3 to 6 sites, and 6 of those abandoned an evaluation.

Tests: `test_a_trial_is_not_released_again_under_the_next_roster` with its restored case, `test_any_two_rosters_that_share_trials_have_overlapping_quorums`,
and `test_a_study_goes_on_with_new_trials_after_k_new_sites_have_joined`. The cost has the expected failure `test_a_roster_that_ends_the_earlier_trials_abandons_nothing`.
