# Second check of the checkers' changes since 0.3.0

A model that wrote none of them read every change to `simulation/checker/`, `tests/deterministic/` and `scenarios/`, and compared each looser check with its promise.

## Looser than in 0.3.0

| Change | Verdict | Evidence |
|---|---|---|
| `stalls.py`: a study's last wait for a lease is no stall | Excused, but it was too wide. Narrowed below. | A stall is a wait *without need*. A site that missed a release can start the trial until its lease ends, so an earlier prune breaks P3. 25 of seeds 0 to 156 use the excuse, for 3 to 11 s. It never covers a study that opens anything later. |
| `stalls.py`: a queued study is no stall | Excused | 0.3.0 documented the limit of 64 studies. The checker has its own copy of it, and a test with a lower limit in the leader fails. |
| `budgets.py`: a restored sum stands for single charges | Excused | The log gives a lost ledger only sums. The sum must cover all earlier contributions, and the budget is still compared with the plans. |
| `generator.py`: a time limit above 600 s | Excused; the limit was wrong | No promise bounds a study's duration, and P4 demands the abandonments. It affects 17 of 20,000 seeds, all with K = n and dropouts, and they all end within 500 s. 7005921 takes 616 s. A hang exceeds any limit, and the stall check covers the added time. No random draw changed. |
| `replica.py`: `create` can refuse a seed's study | Excused | `run_seed` then runs the original workload too. In the 533 tests that use the virtual cluster, no study outside `run_seed` was refused, so none passes for lack of work. |
| `replica.py`: a deposed leader that logs nothing ends its term | Excused; the harness was wrong | `runtime/replica.py` confirms the term under the same condition: a command, or `asserts_term`. |
| `site_audit.py`: a site's weight is found by its name | As strict | It still expects one exact weight, and derives it without the roster's `predecessors`. In `test_roster.py` the unknown format is the next one, as before, and `test_roster_sequences.py` draws under the same condition. |
| `STOPPED` counts as released and finished | As strict | Those trials were `PRUNED`, and every check of a prune covers them. |
| `scarce_slots`: the target of 0.6 is an expected failure | Not excused, and rightly a [known issue](../bugs/rounds/slot-share-target.md) | The target, the seeds and the workload are unchanged, and the other assertions still fail the test. Seeds 101 to 140 average 0.576 in 0.3.0 and 0.580 now, each ± 0.007: no regression. |

The remaining changes are stricter or neutral. `scenarios/` only gained files.

## The lease's excuse, narrowed

Any outage of any site within the last 15.5 s excused the wait. P3 needs less:

| No longer an excuse | The leader |
|---|---|
| The same process has reconnected, and can acknowledge the release | Does not wait |
| The site has been absent for longer than a lease, without a failover | Does not wait |
| The site has never had the study's dataset | Waited for up to 16 s. [Since fixed](../bugs/rounds/prune-awaits-other-dataset.md) |

Two cases of `test_only_an_unreachable_site_with_a_lease_delays_prunes` failed with the earlier checker. `test_a_site_outside_the_dataset_delays_no_prune` showed the leader's wait.
Seeds 0 to 699 have no stall under the narrower excuse.

## Two later changes, checked by reading

| Change | Verdict |
|---|---|
| A prune awaits only the leases of its dataset | P3 holds. A site declines a dataset in which its roster does not have it active. A former member's lease precedes the roster's adoption, and each adoption and each term starts one lease in which an older study awaits every site. |
| The oracle of `test_participant_selection.py` drops a site that alone denies a derived share | As strict. It still demands equal sets, and has its own formula for the derived distances, 1 to K - 1, which matches `store_shares`. |

## Tests changed since f1218eb

Another model, which wrote none of these changes, read those to the existing tests and to `simulation/`.

| Change | Verdict | Evidence |
|---|---|---|
| The test of the notice about an untrained baseline had 3 cases instead of 9, and its known issue was removed | Not excused; restored | A better baseline still loses if it is pruned or only one trial fits. That has an expected failure and a row again. Each of the 9 cases now demands the baseline's win, or the notice and a working extension. |
| `test_repeated_settings_come_first_after_an_extension` was replaced | Excused | It demanded settings of exactly 0.80 over exactly 0.82, which 0.3.0 does not promise, and its passing case had one trial. One better confirmation still wins, with a notice, and its interval must now include the seed's variance. |
| `test_a_model_is_kept_across_file_systems` waits for the model | Excused by privacy | [A copy before the report showed divergence](../bugs/models/model-copy-shows-divergence.md). It demands the same model and no alarm. |
| The lease's excuse, narrowed above | Stricter, with one exception | In seeds 0 to 20, 285 of 6,612 pairs of a site and a window lose the excuse, and 4 gain it. A restart's lease now counts from its first `Sync`, there 0.5 s after the outage's end. A new leader counts from the logged join too. None of the 4 is at a study's end, so they excuse nothing. |
| `test_resumed_trainer.py` checks outcomes instead of a mock's calls | Stricter | It runs four cases on the real leader and site cores. |
| The expected failure of a much lower group was renamed | As strict | Its body is the same, and its former name has a passing test with reported failures. |
| `test_a_model_that_is_overwritten_before_its_digest_is_damaged` overwrites a second later | Looser; excused | A restore by `tar` truncates mtimes, and an intact model must be exported. An overwrite of equal size, before the hash and within the second of the last write, is now undetected. 0.3.0 promises no detection. |
| The samples of format 4 were regenerated | Excused | That format is unreleased. The earlier samples are unchanged. |

The other changes add cases or assertions, remove an `xfail`, or adapt a fixture. The tests that confirm a study after its limit have their original limits again.

## Tests changed since 8b5c106

Another model, which wrote none of these changes, checked them: by reading, unless a row names a run.

| Change | Verdict | Evidence |
|---|---|---|
| Each fault seed is a case (ce9f379) | As strict | It collects seeds 0 to 199, with the same `run_seed` and virtual time limits. Each block of 100 must cover the same faults and outcomes, and a skipped seed can only fail that check. The wall-clock timeout, a guard against hangs, now applies per seed. |
| 26 epochs in `test_crashing_settings_do_not_win_an_extension_with_a_small_max_epochs` became an expected failure | Looser; a [trade](../bugs/results/failing-site-keeps-worse-settings.md), and a known issue | It loses 0.01 of score, where the case that now passes lost 0.12. The proof of identical results covers settings that fail only at the last rung. In this case they lack the group at every rung, and a run shows that its results differ from those of a failing site. |
| `BackendDriver.train_trial` waits until a model is kept | Looser; excused by privacy | Keeping it before the report showed divergence. `test_keeping_a_model_delays_no_report` still has an end that precedes the copy. |
| `test_a_winner_that_a_mount_hides_is_trained_again` waits for the poll | Stricter | It loses an `xfail`, and compares the exact model. |
| `test_more_epochs_are_refused_exactly_if_they_cannot_change_the_result` also demands a refusal if nothing new would be confirmed | Another rule, as exact | It still checks both directions. The changelog lists the refusal as breaking. |
| `test_a_roster_change_keeps_a_baseline_that_is_not_confirmed_again` expects 3 confirmations after a new key | As strict | In a run, the third is the rival's, and the baseline still wins with its one. |
| `test_stable_settings_replace_a_result_whose_repeats_partly_diverge` | Stricter | Its first case has the original scores, without the `xfail`. |
| The health record of an earlier release also loses its `checksum` | As strict | 0.3.0 writes none. |
| The tester's script of [two wrong clocks](../bugs/log/few-clocks-end-study.md) preloads its own library instead of `faketime` | As strict | The offsets, waits and verdict are the same. In one run each, it fails on 0.3.0 and passes now. |

Three earlier changes had no second check yet:

| Change | Verdict | Evidence |
|---|---|---|
| `test_a_damaged_archive_stops_only_its_own_store_and_is_repaired` waits for the third voter | As strict | The first read must raise the error again. |
| `test_a_replica_returns_from_a_wrong_key_prefix_while_another_is_down` | Stricter | It keeps its final assertion, and also demands that the adoption fails. |
| The tester's script that damages each file accepts a `/readyz` that names damage just after a 200 | Looser there; excused | The background verification is meant to find that damage. Both waits share the original 120 s, and all three logs must now be intact at the end. |

## Tests changed from be86dcb to c19bddb

Another model, which wrote none of these changes, checked them: by reading, unless a row names a run. The first two precede that range.

| Change | Verdict | Evidence |
|---|---|---|
| The script of [the dissolved group](../bugs/deployment/dissolved-last-group.md) adds 3 sites before it awaits the studies | Looser; no replacement, and a known issue | The original demands completion on the remaining 5 sites, which is still the expected failure `test_a_study_finishes_without_a_group`. The new one checks the remedy, both studies, the releases and the audits, and passed in a run. It has no control, and only prints the notices. |
| `test_no_flipped_bit_changes_a_health_record_without_an_alarm` expects a blocked trainer | Stricter | It still compares whole records after every flip, and now rejects the former result. It passed in a run. |
| `test_hashing_a_model_delays_no_report` became `test_the_delay_of_a_divergence_accounts_for_every_hash` | Looser; a trade for verified checkpoints | A hash now delays the report. The new test demands that the time from which a divergence's delay is drawn has every hash. So that time is concealed as the training's is, and no longer absent. |
| `test_a_model_that_is_overwritten_during_its_hash_is_damaged` became one that overwrites it before it is kept | Looser; repaired | Models of 0.3.0 are still hashed later. In a run without the check after that hash, no test of the kept or migrated models failed, except the added `test_a_model_that_changes_during_its_hash_gets_no_digest`. |
| `test_a_model_that_is_overwritten_before_its_digest_is_damaged` awaits the alarm | As strict | It keeps all assertions, including the refusal before the agent's start. |
| A deleted model in `test_a_damaged_model_of_format_3_is_trained_again` need not return after a restore | Looser; a [trade](../bugs/models/upgrade-during-restore.md), and a known issue | The assertion is now an expected failure. A new test shows that a partial restore no longer replaces an intact model. |
| `test_a_narrow_optimum_with_partial_releases_wins_with_a_small_max_epochs` became an expected failure | Looser; a known issue | Its [fix was reverted](../bugs/results/outage-hides-narrow-optimum.md) after a regression. Its body is unchanged. |
| `test_failures_that_no_retry_reproduces_block_the_trainer` expects a second alarm | As strict | It compares the whole list, and only one of its four starts is blocked. |
| The samples of the unreleased format 4 were regenerated, and the health sample's `checksum` is not compared | As strict | No released sample changed. The checksum must exist, and a mismatch would change the compared regions. |

The other changes add cases or assertions, remove an `xfail`, or add a fixture's option with its former default.

A further model, which wrote neither, read these two:

| Change | Verdict | Evidence |
|---|---|---|
| 4183d00: `test_extension_runs_a_finished_study_again_and_can_be_repeated` expects one `CommandAccepted` instead of two | As strict | It still compares the whole list of records. The removed record's effect, a revision, is now in `StudyExtended`, and the added `revision == 2` checks it. |
| 030bcdc | Nothing to check | It adds two test files, and changes no existing test or fixture. |

## Tests changed by f8a5c2a, and from c19bddb to 51be253

An independent tester (a model) checked them, and proposed both additions.

| Change | Verdict | Evidence |
|---|---|---|
| `run_with_suspension` gains `healthy_count` | As strict | Its default suspends every site, as before. |
| `test_more_epochs_are_refused_exactly_if_they_cannot_change_the_result` also expects a refusal if no confirmation would follow | Looser for refusals, as that fix intends | 12 of 45 refused cases would train 1 to 4 epochs, and most ranges had no accepted limit. Each range is now wider, and must end in one. |
| `test_a_roster_change_keeps_a_baseline_that_is_not_confirmed_again` expects 3 confirmations after a new key | As strict | In a run, the third is the candidate's. The test now also counts the baseline's. |

## Second check of the tests that 0.5.0 replaced

A reviewer (a model) that wrote none of the changes compared them with 24c7cdb. A script listed every test that was deleted, lost an assertion or gained an xfail, and the list was compared with the authors' own.

### Fault tests and checkers

No file of `scenarios/faults/` and no stored sample of formats 1 to 4 changed.

| Change | Verdict |
|---|---|
| The virtual replicas run the production clock, with steps of the wall clocks, and results are checked in true time | Stricter. A `ClockRead` has no crash point before it, which loses no state |
| The checker counts a total as unmasked at the t-th reveal | As strict, now that it computes t itself. The check of K confirmations is unchanged |
| Tests of share holders that moved to a roster with t = K, and of share tags | As strict, after the [fixes to the rank test](protocol-review.md) |
| `power_loss_replicas` deletes the restart markers | Stricter |
| `check_log_time` no longer reports the end of an excused lag as a gain | Accepted. The check is new, and the checker of P4 still sees an early expiry in true time |
| The stall checker's own test gives its study `max_seconds` | Accepted. It keeps the stall that the test must detect, which further confirmations had filled |
| Two reproduction scripts accept waiting | As strict: they then require the recovery, with no lost study and no changed release |
| Four tests of the comparison of etcd members | Deleted with it. [One case](protocol-review.md) is now detected, but not repaired |
| About 20 enumerated histories of stored models became one property test | Accepted. Its oracle follows models by content. The author's 17 mutations were not repeated |
| Assertions on the sentences of notices | Accepted with `tests/studies/test_result_notices.py`, which runs the suggested commands |

### Seed 7001775

It passed at 24c7cdb, and is now an expected failure. The cause was thought to be 9 more bytes per heartbeat. It is not: the seed passes or fails by the network's random draws.

| Variation | 24c7cdb | With the log's time and checksums | And the share threshold |
|---|---|---|---|
| 21 link rates within 5%, which share most draws: failures | 0 | 4 | 13 |
| The same, with the added heartbeat bytes not counted | | 7, including the seed itself | 13, including the seed itself |
| 40 other sequences of the network's draws | 4 | 7 | 3 |

Three leaders are cut in a row. The third keeps its term only if its sites reconnect before its delay of 1 s ends. Not doubling that delay for a leader that K sites had accepted
changed nothing: 115 of 136 known seeds with leader faults failed either way, this one included. No fix was found, so the xfail stays. Seed 87026828 lost its mark by the same chance, and nothing fixed it.

### Known issues that became limitations

| Limitation | Verdict |
|---|---|
| Three trainer outages count as failures | Accepted: a passing privacy test has the same input and requires that |
| Models of format 3 have no digest; a quarter of the trials; smaller added sites | Accepted |
| A lying coordinator repeats a release when 4 sites grow to 12 | Accepted. New sites could refuse old trial numbers, but it can always repeat settings under a new number |
| A committed round is lost near K where t = K | Accepted up to 64 sites. Above that, logging the shares would remove one case, at 330 kB per commit, so that is a choice and no limit |
| The allocator holds up to 170 kB per ended study | Not a limit: a fixed `MALLOC_MMAP_THRESHOLD_` [cut the growth](../bugs/log/resident-memory.md) from 140 to 85 kB. It has no test, because only the resident size shows it |

### The result rule

About 60 tests changed. The former inputs were run on the new rule where a test had changed its input or gained a branch.

| Finding | Outcome |
|---|---|
| A branch excused a worse winner when failures start between concurrent confirmations | The rule now finds the optimum, and the branch is gone |
| A branch in the test of early peaks was dead | Deleted |
| After a roster change, a trial that was confirmed at 0.90, or an unconfirmed one at 0.4, replaced the winner at 0.94. 24c7cdb kept the winner | A known issue, with the former assertion |
| The coverage of repeats accepted 0.795 instead of 0.835, which hid a case at 0.83 | The former bound, and a known issue |
| Another candidate's divergences lowered the bound of stable settings from 0.9 to 0.67 | A known issue, with the former assertion |
| Seven tests of unequal cohorts had been deleted with the old estimator | Ported to `test_result_cohorts.py`. Two show coverage of 63 to 84%, where 24c7cdb had to reach 80 and 85%, and one takes a low group for a collapse. All three are known issues. Two are weaker, because the rule now estimates what they were given: the split weight's is on the interval, and the one on noisy repeats on the exported model's score |
| An always-late group costs up to 11 confirmations instead of 2 to 6 | Accepted as a cost |

Of the former known issues, three end provisional instead of right, and each is accepted. A common overfit has the releases of a local collapse. No trial of the study at chance level is stable. Settings that diverged once in 15 trainings have the best mean.
The others pass, some at the lowest `max_epochs` that `create` now accepts. Seed 87035839 passes by chance, so the wait for a lease after a handover is open and has no seed.

### Later changes

| Change | Verdict |
|---|---|
| The scheduler's first version turned seeds 5081 and 7036577 into expected failures | Its author reports that both pass again. Over 30 other sequences of draws, they failed 9 and 18 times at 24c7cdb, 10 and 12 times before that version, and 18 and 18 times with it. The later version was not measured |
| Seeds 20179804 and 82013302 lose their marks | By a shift of their schedules. Nothing fixed their gaps |
| Three new expected failures with several cuts of leaders | 7700365 and 7700552 also fail at 24c7cdb, and 91500153 passes there |
| A complete evaluation needs the slow group, no longer every site | Weaker, since the scheduler now omits a busy group on purpose |
| Three reproduction scripts raise a limit with `confirm` | Accepted by reading, because `confirm` no longer ignores limits. One still allows fewer seconds than its outage lasts |
| Three tests expected `confirmed` for a result of formats 1 to 4 | Accepted. They keep their assertions on the values, and add the notice and `accept` |

A seed near a deadline fails in a third to a half of such sequences on every version, so its mark shows little. A rate over many draws would be a better regression test.
