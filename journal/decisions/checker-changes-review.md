# A second check of the changed checkers and tests

## Problem

After 0.5.0, the checkers were [rewritten in many places](checker-trusts-no-claim.md), and several tests were replaced. A looser checker would hide a bug without failing any test.
A reviewer (a model) who wrote none of these changes read their diff against `75836ae2`, mutated the product, and ran the real-process checks under load.

## Verdicts

| Change | Verdict |
|---|---|
| P0 to P3: budgets, truncated traces, noise, terms, effective sizes | Stricter. The noise test also has a lower tail, with a false alarm probability of e^-30. |
| P4: closing windows, lost connections, cancellations, replicas' absences, the seeds' clock tolerance | Stricter. Declines, offers and stops were not checked before. |
| The log's time in the seeds | Stricter: gains add up, and only the previous leader's pause is excused. |
| Stalls of a study with a limit other than `trial_count`, or a finite space | Looser only after the study's last trial has started. Old seeds end by `trial_count`, for which nothing changes, and `StopCheck` judges the other ends. Accepted. |
| Repeated proposals | A requested configuration, or one of a finite space, may now run again after its abandonment. The manual allows that. Accepted. |
| `simulation model` | It uses the checker of real runs, which also excuses a split site that cannot pay. Accepted, as one rule for both. |
| `run_with_withdrawals`, and the skipped seeds of `test_sensitivity.py` | As strict. The old checker allowed those cancellations everywhere, and a seed that fails anyway cannot show an injected bug. |
| Five removed expected-failure marks | Each test or seed still runs, with the same or more assertions. The dashboard's sign-out now needs a browser that has imported the CA, as the manual requires. Seed 7005629 has a direct expected failure instead. |
| Lying coordinator, rosters, stored samples, `enqueue`'s retry, the lease's length, restarted trials | As strict. Only setups changed that new rules had made invalid. |
| The result rule's tests | They follow the new rule for late sites. One bound had risen from 3 to 4 confirmations for both samplers, and now does so only for the one that needs it. |
| `run_abandoned_confirmations.py` | Looser than the tester's script, with 5 confirmations instead of 3 in all. The manual allows about three times the reserved ones, and rivals. Accepted. |

`scenarios/faults/` is unchanged.

## What the checkers still excuse beyond the promise

- A split site counts towards K only if it can pay the exposure. P0 outranks P4 there, and the known issues list the resulting wait.
- With faults that no schedule lists, 2 s of silence excuse a site. A restarted replica gets up to 20 s to vote again.
- A stop for a plateau needs only `plateau_trials` releases, and one for failed trainers only one failure. The checker does not repeat those rules.

One rule is stricter than the promise, by reading only: a study with `total_noise` may end with `study_budget` only after `trial_count` evaluations. A quota or higher costs can end it sooner. No seed is known to show that false alarm.

## Mutations

Each mutant ran the seeds from 0 until one failed.

| Mutation of the leader, or of a site | First report |
|---|---|
| It abandons 6 s early | Seed 0 |
| It plans nothing in a deadline's last 8 s | Seed 0 |
| It abandons an offer after 1 s without K sites | Seed 4 |
| It abandons 3 s late | Seed 9 |
| It opens half of `concurrent_trials` | Seed 22, as a stall |
| It prunes without awaiting any lease | **None of 200** |
| A site's lease lasts 60 s | **None of 200** |

The checker has the rule for the last two, but no seed starts a queued training at a cut site after its prune. `test_a_leader_that_prunes_without_awaiting_a_lease` now scripts that schedule.
`tests/virtual/test_prunes.py` catches both mutants.

## Repairs

**An intermittent test.** The real-process checks ran three times at a load average of 90 to 190 on shared cores, and one of 114 tests failed: `test_an_outage_of_the_sites_uses_up_no_trials`.
Its deadlines lasted 4.4 s, which a starved leader misses: the known issue of a sudden overload. With 24 copies on four cores, 13 of 16 failed, and 3 of 8 with 0.5.0, so the stricter checker is not the cause.
In one more run, the trials started after the fault of 4 s had ended, and nothing was abandoned.
The old deadlines, fault and assertions now run in virtual time, in `tests/virtual/test_slow_trainings.py`. The real-process test has a base of 25 s and a fault of 20 s, and passed 20 of 20 simultaneous runs on four cores. It takes about 25 s longer.

**A test that the shorter lease broke.** `test_a_prune_awaits_the_lease_of_a_disconnected_site` needs a second training that starts just within the lease, after 12 s. The lease had become shorter than that.
The training's length now follows from the lease, and both lease mutants fail the test.

**Wrong guess.** The new checks of declines and stops looked likeliest to fail under load. They did not in any of these runs.

The two test changes that this review itself made were read by a developer (a model) who did not write them. In `test_prunes.py`, the second training still starts at the very end of the lease, with the same assertions.
The test of an outage keeps its former deadlines and fault in virtual time, with exact counts. On real processes its trainings still outlast their deadlines.

## The changes after 3c62c8f7

Another reviewer (a model) who wrote none of them read every change to an existing test, checker or mark, and those to `benchmarks/result_rule` after `bdeb120b`.

| Change | Verdict |
|---|---|
| A lower `trial_count` after `enqueue`, and a lower share after `confirm` | **Looser, and tightened.** Any such command excused them, also a refused one or an `enqueue` before the end. A leader that ended an extension after 30 of 62 trials passed. The log must now show that the command replaced the limits (`test_an_enqueue_before_the_first_end_excuses_no_early_end_of_an_extension`). 65 seeds with these commands still pass. |
| `test_packed_rounds.py` | **Looser, and tightened.** Every case allowed the exclusion of site 0, and any number of participants. Only the case with a corrupt holder does now. |
| Seed 7036577 is an expected failure | It was the pinned test of the fix that late sealed shares count, and 93 tests of rounds passed without that fix. **`test_late_sealed_shares.py` now fails without it.** The mark itself hides no regression: 10 of 100 draws fail, against 17 at 3c62c8f7. |
| Seed 91500440 is an expected failure | It had passed by chance and never by a fix. Its author measured 20 of 100 failing draws, against 19. Accepted. |
| The checker takes t from the plan | It bounds t by 2K - n and K, sites refuse a plan with another t than their own, and a higher t only demands more reveals in time. Stricter. |
| A charge after a decline | It comes from the site's ledger entries, and the decline then no longer counts as that site's last answer. Accepted. |
| Lost disks at the highest t | The case passes unchanged at the least t. Above it, it is a regression outside P4, and an expected failure with a known issue. |
| `test_a_study_ends_although_its_evaluations_keep_being_abandoned`: its seeds' own time limit instead of 300 s | The former code did not end within that limit either, and the test now checks the reason. Accepted. |
| `test_forecast_has_the_noise_of_the_releases`: 800 s instead of 600 s | A comparison now awaits an absent site until its deadline of 700 s, which is that fix's recorded cost. The faults and assertions are unchanged. Accepted. |
| The comparison that awaits an absent site | The former expected failure bypassed the scheduler. Its replacement has that case and three more, and fails without the fix. Stricter. |
| A rarely measured half of the sites | Only the distant steps must be complete, since a third one, next to the leading trial, is partial. They must now lie further away. Accepted. |
| Three errors instead of two before a study loses its commit | It follows the fix, and the remaining loss is an expected failure. As strict. |
| Failover's round trips, displayed times, `study watch`, reveals in traces, the random commands, launchers | As strict or stricter. No limit or seed changed. |
| `test_a_user_gets_no_more_slots_through_more_studies` | Its workload changed: it has a `max_priority` now. Without one, four studies still get equal shares whoever owns them, which another test now demands. The manual promises that proportion, so the former test asked for more than the promise. Accepted, as a fix only for users with a quota. |
| An outage during the confirmations (`test_outages.py`) | The former outage must now cost no noise, and a longer one has the former assertions. Stricter. |
| Seeds 982001426, 982010689, 982012610 and 982027218 are new expected failures | Each fails alike at 3c62c8f7, so none is a regression. |
| The other removed marks | Each test or seed still runs, with the same or more assertions. |
| `benchmarks/result_rule` | The judge's thresholds are unchanged, and it has a further verdict for comparisons. Existing seeds gained outages and extreme latencies, so figures from before and after are not comparable. The harness tells the driver of an outage at once, which a real leader learns seconds later. |

Two excuses remain wider than the promise. After an `enqueue` or a `confirm` has replaced a study's limits, the lower ones also apply to a later `extend`. And no checker judges whether t is as high as documented; `test_each_absent_site_lowers_the_threshold_by_one` does.

**Tests without their fixes.** For each of the 45 commits up to 48d727a2 that change both the source and a test, its new tests ran against its parent's source. All 45 failed.
In two, the tests of the product fail only because the old source lacks a name: the threshold per round, and the sites that cannot store a model. One further correction has an existing test that fails without it.

## The changes after 78533f79

A third reviewer (a model) who wrote none of them read every change to an existing test, checker or mark, and the former reviewer's own d82eb7dd. `scenarios/` is unchanged.

| Change | Verdict |
|---|---|
| d82eb7dd: lower limits need a command that replaced them; exclusions in packed rounds | Stricter. Once the log shows one such command, the checker still takes the lowest count of all that the study received, also of a refused one. |
| `study_budget` with `total_noise` has a cause if no cohort can pay | Looser than before, and within the promise, which refuses what would overspend. It uses the checker's own accounting, as for `site_budgets`, but without that rule's excuse of dropouts. A broken build is reported at a share of 0.94, and not at 0.96. Seed 982012610 passes by this change. Accepted. |
| **Seed 982008735 is no expected failure, and has 700 s instead of 600 s** | **No fix, but the test was wrong.** No promise bounds a study's duration, and all 203 abandonments lack one of K = n sites. Three of 8 draws exceed 600 s, as at 78533f79. Other draws took 683 and 923 s, so any change of timing can fail the new limit too. The slowness itself remains. |
| Seeds 982027218 and 982010689 are no expected failures | Fixed, not shifted. The first failed in 8 of 8 draws at 78533f79, and now in none. The second failed in no other draw before either, but `test_changed_costs.py` scripts its cause. |
| The new pinned seeds of the clocks | Three failed in 2, 6 and 8 of 8 draws, and now in none. Two fail only with a frozen leader, which draws omit, so `test_a_step_back_hides_no_pause_of_the_leader` is their evidence. It fails without the fix. |
| Downloads that fail on the network | The former expected failure had no error for a site to see. Its replacement checks the cache and the scorer, and an existing test their effect on a study. Accepted, but no test covers the connection of the two in `site/process.py`. A site that reaches only a replica without the file still suspends nothing, so **the former test is restored**, as `test_sites_that_never_get_a_model_are_an_outage`. |
| Launchers: `env -u A` instead of `env A=1` | The former case still runs for each command with a file. For a container's command a variable now counts, which other tests demand. The removed mark's three cases pass, among 15. |
| `test_absent_share_holders_delay_no_new_roster` has 5 sites and K = 4 | The former roster lacked K sites, so it failed for another reason. It now fails by the wait of 10 s, with the same limit. Stricter. |
| Random commands: a holding may reach the spending over a *lowered* budget | The ratio is 1 for every earlier seed. The seeds 10,000,000 to 10,000,039 all pass, so the four pinned ones hide nothing. |
| `test_step_loop.py` disables `classify_sites` | Its mock sites answer no barrier, and `test_silent_sites.py` tests that rule. The assertions are unchanged. Accepted. |
| `test_clock.py`, stall notices, opposed groups, the model store, mocks | As strict or stricter. No limit or seed changed. |
| Random commands: the upper bound of a holding includes sites on standby | It follows the fix that such a site keeps its charges. The lower bound still uses the active sites. Accepted. |
| A total that lost entries had abandoned is no expected failure | Fixed, with the same assertions. The fix's second test also passes on its parent, since the stepped sites lose their shares in a restart. So no test shows the fix's cost, the abandonment on an intact log. |
| `test_a_suspected_log_commits_none_of_its_planned_rounds`, unchanged | **It passed without its fix, and [is tightened](review-of-impossibility-arguments.md#the-abort-of-a-suspected-logs-planned-rounds).** |

**Tests without their fixes.** For each of the 31 commits up to 471ffd66 that change both the source and a test, its new tests ran against its parent's source. 30 failed, those of the downloads and of a measurement's forecast only at their collection.
The other commit is the fix of the abandoned total, whose evidence is the former expected failure.
