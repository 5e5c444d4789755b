# All bug scripts on one commit

**Problem.** Each bug that a tester (a model) found has a script on real processes, outside the repository, and `run_cases.py` runs them. They had only been run
in parts, on different commits. Nobody knew whether a failing script showed a regression, or had aged.

**Method.** All 141 scripts ran once on b14bab57, on shared cores at a load of 25 to 60 of 32. Each script that did not pass then ran unchanged on
0.4.0 (24c7cdb). Where its setup no longer fitted the product, a corrected copy ran once on b14bab57. The corrections are
[a patch](../../experiments/promise_check/bug_scripts.patch), and change no verdict's condition.

**Result.** 120 passed, 5 reported their bug, and 16 gave no verdict. Three of the 21 were a regression, and three are known limits.

| Bug | b14bab57 | 0.4.0 | Wrong | Cause | Corrected copy |
|---|---|---|---|---|---|
| 30, 39, 52 | Timeout | Pass | **Product** | A confirmation awaited an absent site. All three pass unchanged on e808c9e8. | |
| 80 | Bug | Bug | Product | Shares in flight at the deadline, a known issue | |
| 88 | Bug | Bug | Product | K sites without whole groups, a known issue | |
| 44 | Bug | Bug | Script | It expects the worst score for 60% NaN predictions, which would exceed one record's charge | |
| 7 | No verdict | Pass | Script | Its study exceeds the new default quota | Pass |
| 11, 21 | No verdict | No verdict | Script | It enqueues over 1,000 configurations at once | Pass |
| 12 | No verdict | Pass | Script | The old disk now waits for the third replica. The copy runs `log confirm`, and the replica with the lost entries exits. | Pass |
| 16 | No verdict | No verdict | Script | Its first study leaves less than `budget_fraction = 1` | Pass |
| 17 | No verdict | Not run | Machine | `faketime` was missing | Pass, unchanged |
| 32 | No verdict | Pass | Script | Its sites have different code, which a study now refuses by default | Pass |
| 36 | Crash | Pass | Script | It holds trial 0, but an unconfirmed winner has number 5,000,000, so its kill races with the training | Pass |
| 51, `results/` | No verdict | Pass | Script | `confirm` now refuses repeats beyond `max_seconds` | Pass |
| 51, `clients/` | No verdict | Pass | Neither | The same. With a raised limit, a wait of 30 s for slots uses it up, and no repeat runs. Unlike in the bug, the result is provisional, and its notice names the remedy. | Bug |
| 58 | Bug | Pass | Script | It allows 3 confirmations, and the result rule tries 5, since it also trains rivals. No configuration ran twice, which was the bug. | |
| 78, queued | No verdict | No verdict | Script | A prune awaits the cut site's lease, and the script looks after 1 s | Pass |
| 83 | No verdict | Pass | Script | Its evaluation no longer waits for the slow group. The copy uses an external sampler, whose evaluations do. | Pass |
| 108, repeats | No verdict | Pass | Script | Its `max_epochs` pays for no confirmation, and is now refused | Pass |
| 119 | No verdict | Bug | Script | It expects releases after the rollback, and the fix is to wait for a fifth site | Pass |

**What this does not show.** Except for 119, no corrected copy was run on a commit that has its bug, so a pass is weaker evidence than the original's.
The controls were not run.

**After the next changes.** 54 scripts on results, models, budgets and deadlines ran again on 0c6eb6f5, with the corrections. 51 passed, and 51 (`clients/`) and 58 were as above.
Script 84 failed in its setup at a load of 125, because no evaluation had opened yet, and passed in a second run.

## After the seed per site

36 scripts on results, absent sites and old disks ran on 456a6a86, and 32 passed. 58 and two scripts of 51 fail as above. `results/extension_after_trainer_outage.py` (55) is intermittent, also on b14bab57.
In 12 further runs it failed 5 times: exactly when the repeats on idle slots had already given the result three confirmations, so that `confirm --repeats 2` had nothing to train.
Script 104 now fails, because it expects [one seed at all sites](seed-per-site.md).

## All scripts on d9386c1e

With the patch, four at a time on three cores, 132 of 141 passed in 35 minutes.

| Bug | Outcome | Cause |
|---|---|---|
| 44, 58, 80, 88 | Bug | As in the first table |
| 17 | No verdict, and a pass by itself | Under `faketime`, Python's `time.sleep` fails with `EINVAL`, so the two sites' health checks fail slowly |
| 22 | Bug (5.8 s), and a pass by itself (0.8 s) | Its limit is 3 s, and the cores were saturated |
| 83 | No verdict | The scheduler now withdraws the overdue site that held the evaluation open. The patch holds it with K - 1 ready sites until 2 s before the closing window, and passes. |
| 84 | No verdict | It read the first evaluation before one had opened. With a guard, it passes. |
| 104 | Bug | It compared two sites' seeds. The patch compares all other fields, the trial number included, and passes. |

Both scripts of bug 78 still pass if the leader waits only 1 s for a lease, so they no longer test that wait. `run_lease_cuts.py` [does](independent-promise-check.md#a-fourth-check).

## All scripts and controls on the final source (02f3774d)

They ran once with the patch, on borrowed machines: 134 of 141 scripts and 136 of 141 controls passed. After five more corrections of setups, four scripts still report their bug, and one control is intermittent.

| Bug | First run | Cause | Second run, locally |
|---|---|---|---|
| 80, 88 | Bug | Known issues of the product | |
| 44, 58 | Bug | The scripts' expectations, as in the first table | |
| 55, `results/extension_after_trainer_outage.py` | Bug | Idle slots had already run the repeats. The patch requests one more than the result has. | Pass |
| 51, `results/` | No verdict | Its setup required exactly one confirmation. The patch also accepts two, which still leaves a repeat to run. | Pass |
| 102, and its control | No verdict | The machines lacked Optuna | Pass |
| The controls of 51 (`clients/`) and 108 | No verdict | The patch had set a limit on a study without one | Pass |
| The control of 39 | No verdict | It looked for `study.json`, which no longer exists | Pass |
| The control of 22 | No verdict | No snapshot was due within 60 s | No verdict, and a pass in a third run |

The second run of that control did not find the same leader after the snapshot of 2,000 studies. Its logs were not kept, so **it is unknown whether the leader had changed, or had only answered late**.
The third run had no such change. A corrected script has not been run on a commit with its bug.

## All scripts on 919f8e47

The 229 scripts of bugs 1 to 221 ran once, 13 at a time on 27 cores, and 224 passed.

| Bug | Outcome | Cause |
|---|---|---|
| 80, 88, 216 | Bug | Known issues of the product |
| 58 | Bug | The script's expectation, as in the first table |
| 12, `core/rollback_leaves_two_leaders.py` | No verdict, also in 2 of 5 further runs | In the one that was traced, the leader had detected the rollback, and so refused the study that the script needs. |

An earlier run on 3c62c8f7, two at a time on three shared cores, also failed 211 and 213, and had no verdict for 4, 22, 176 and 217. Bugs 4, 22, 211 and 213 have time limits, 176's repeats did not fit their quota, and 217 lacked its earlier release.
In one more run of 22 on a loaded machine, the leader did not confirm its role during the snapshot. That was [traced later](../bugs/log/starved-leader-during-snapshot.md).

## All scripts and controls on the final source (782d35aa)

They ran unchanged, 13 at a time on 27 shared cores. All 229 controls passed, and 224 scripts.

| Bug | Outcome | Cause |
|---|---|---|
| 80, 88, 216 | Bug | Known issues of the product, each with an expected failure |
| 58 | Bug | The script's expectation. `experiments/promise_check/run_abandoned_confirmations.py` replaces it |
| 191 | No verdict, and a pass on idle cores | It did not upload 10 GiB within its 320 s |

A run on the previous source, 471ffd66, had no verdict for 15 further scripts. That was [a regression](../bugs/trainers/executed-text.md) of a fix, which CI and a tester of that fix had missed. The fix was undone.
