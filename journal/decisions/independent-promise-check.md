# An independent check of 0.5.0's promises

The author of this check had written none of the code. It ran real replicas, etcd members and agents on loopback, through a proxy that delays and cuts links.

## Method

Three pollers recorded every API response, and further clients every write. The trainers logged each call. A checker, which uses only the product's decoders
and the ledger's fold, compared that history with the promises:

| Promise | Check |
|---|---|
| P0 | No encoding of a trainer's score is in the log or in a replica's output |
| P1 | A closed row is the same in every response of every replica. It has one commit, K sites, and a mean within 5.5 deviations of the trainers' scores. |
| P2 | The spending, computed from the commits, is within each budget and in each ledger |
| P3 | Each index has one hash, each decision in a ledger is in the log, and no pruned trial trains |
| P4 | No release is late, and no evaluation is abandoned or study idle while a majority and K sites respond |
| Commands | An acknowledged write has its effect between its request and its response, and never later. No read is stale. |
| Log time | It never decreases. Its drift from real time is printed. |
| Checked totals | Only a site with an injected fault is excluded |
| Versions | Every member of a cohort trained with the pinned code |
| Models | Each site exports each result's settings, epochs, seed, code, status and acceptance, and keeps no other model. `audit` passes. |

Six mutations of a recorded history (a release, a decision, each budget, a score in the log, a lost write) each failed the checker.
The checks of the last four rows had no mutation.

## Runs

Each run of random faults lasted 90 to 240 s, with 4 to 16 sites on 2 or 3 saturated cores. The general faults, the models, one slot per site, the overlapping disk faults
and the random commands were repeated with new seeds after the new result rule, share threshold and scheduler had landed (476deb7c or later). The clock steps were repeated on c9f74585.

| Faults | Outcome |
|---|---|
| Kills, pauses, cuts, reboots and lost disks of replicas and sites; roster changes; exhausted budgets; snapshots; one slot per site | No violation |
| Random commands, with `accept`, and `enqueue` after the end | No violation |
| An old or empty replica disk, while the other replicas are killed, rebooted, paused and cut | No entry lost |
| All replicas on old disks at K = 4 of 8, with only the other 4 sites connected: three replicas with `log confirm`, and one replica | No trial ran, also after a failover and restarts. One witness led to a new roster, and no release was repeated. |
| Steps of the replicas' wall clocks by up to a day; power cuts of all nodes | The confirmed log time stayed within 1 s of real time |
| Flipped bits in a site's scores, self mask or held shares | No wrong total, and no honest site excluded |
| Edits of a helper module during trainings | No score of edited code released |
| Late mounts, and old copies of `studies/`, `study-table/` or the ledger | Every export was right |
| The upgrade from 0.4.0: paused or in flight, with limits that 0.5.0 refuses, a late mount, kills during the conversion, and a restore of the 0.4.0 backup | Rows, results' values, spending and models were kept. Finding 1. |
| 24 studies whose trainers crash, diverge, overfit, tie or are late, through `confirm`, `extend`, `accept` and failovers | `max_epochs` held, and no restart changed a result. Finding 2. |
| 50 studies in which only the seed matters | A false verdict on the gain in 0, 8 and 5 of them after 0, 2 and 6 repeats, where 5 are expected. The interval missed in 0, 7 and 8. |
| 28 layouts of a trainer's code | Line endings never changed a version. Finding 3. |

## Findings

| | What happened | Resolution |
|---|---|---|
| 1 | After the upgrade, a result that 0.4.0 had warned about was `confirmed`, without a notice. That included one at chance level, and one that a site could not train. | A result without reasons is provisional. Deriving its reasons would have kept 0.4.0's heuristics, and the result rule needs a leader to run. After `confirm`, the failed and the late sites were reasons. A result in a space where all settings lose 0.4 was confirmed, without `low_score`. |
| 2 | With 2 of 8 sites diverging at the last rung near the optimum, settings that score 0.64 were confirmed over ones that score 0.79. The loss passed for a shift of all scores. So did a regional loss of 0.15. | The rule now trains a dissimilar rival. On a new seed, none of 4 such studies confirmed the wrong result. |
| 3 | A version missed a script at `ROOT / "lib" / "fit.py"`, and a module that a subprocess runs with `-m` | Both are covered. A `Makefile` still needs `code_files`. |
| 4 | A result stays provisional through every `confirm` that its notice suggests, if a rival diverges for half the seeds: after 11 clean confirmations and 408 epochs | Open, with an expected failure. The settings were stable, and `accept` ends it. |
| 5 | A leader that is paused during an append logged a `LocalStateError` traceback | It now counts as a lost term |
| 6 | After a detected rollback, `status` said that the sites could not reach the leader. Only `study show` named `reissue-roster`. | `status` names it too |

As the limitations state, settings that diverge for half the seeds once passed their only confirmation.

## Reports that were no new bugs

- Two stalls of 21 s. In one, absent sites left no whole group. The other followed a failover while a site was absent, which fits the wait for its lease.
- Committed rounds were abandoned when no majority ran at their deadline, and when a faulty self mask failed their checksum.
- A replica needed 17 s for its imports on saturated cores. The checker now counts it as running once it listens.
- Shifting `time.time` in a whole process stops gRPC, which compares it with the C library's clock. Only the product's modules get the shifted clock.

Not run: five replicas, an external etcd, full disks, a pause by a hypervisor, a rollout with `previous_version_of`, and more than 16 sites.

## A second check, with the later features

Another tester, who also wrote none of the product, repeated this check. The harness is now in
[`experiments/promise_check/history/`](../../experiments/promise_check/history). Its six mutations again failed the checker. These checks are new, and have no mutation:

| Promise | Check |
|---|---|
| Ask and tell | A reply is a released row of the requested settings, a repeated request gets the same reply, and every accepted request runs |
| Constraints | A confirmed result meets its bound, and a measurement's estimate matches the trainers' values |
| Quotas | No read shows a user above the quota while three `create` calls race, and no acknowledged quota is lost |
| Webhook | Each study's last result is delivered and signed, although a third of the deliveries are refused. One id has one body. |
| Preloading | No two trainings share module state, or a stream of `random` or NumPy |
| Redundant connections | They are forced on for two thirds of the time, and the proxy delays single connections, so that copies overtake |
| Shared models | Each release is that of a trained model, and a job resumes from its own. The result's file can be downloaded after unused files have expired, and has the result's score. A comparison's difference is right, or is withheld. |
| Upgrade | Results, rows, spending and exported models are equal before and after |

Runs lasted 70 to 150 s, with 8 or 12 sites and 3 or 5 replicas on 3 shared cores. They had kills, pauses, cuts, reboots, old and empty disks, roster changes and killed workers.

| Finding | Resolution |
|---|---|
| Every failover restarted the running jobs if a worker was idle: it took the job from the empty lease table, and the holder stopped | A renewal always succeeds |
| `confirm` of an ended joint study retrained the baseline, and pooled two files' scores. With 0.79 and 0.90, that took 32 confirmations. | An ended study keeps all confirmed files |
| `evaluate` released its models from different sites, so their skew entered the difference | Both are planned in one round. Otherwise it gives no difference. |
| A log backup lacked the models, and `confirm` then waited forever for a file that no user had | The backup has them, and no study waits for a lost file |
| A closed row's displayed deadline moved with the wall clock's offset, if it included a download | Fixed |
| `site studies` listed a joint study's winner as "to be trained", and a wrong tensor shape was reported as a policy's refusal | Fixed |
| After an upgrade with a late mount, losing models were kept | A result with a status is later than every model of an earlier format |
| A disconnect during the WebSocket upgrade, and a clean stop during a search worker's idle step, each logged a traceback | Fixed |

Reports that were no new bugs:

- Three runs had stalls of 23 to 38 s. In each, a study's end awaited an absent or replaced site's lease, a wait that every failover restarts.
- One run, at a round trip of 600 ms on cores that three deployments shared, abandoned four evaluations although K sites responded. The same profile with
  another seed, on later code and freer cores, abandoned none.
- `variants` found no silent misreading of a site list or a study file in 91 variants.

Not run: more than 12 sites, so none of the rules that start at 64 sites; real packet loss; real Flower; PyTorch's preloading; flipped bits; clock steps.

**On the final source (8a253f99),** three fault runs of 90 s (the features, shared models, and replicas with lost disks) and an upgrade from 0.4.0 with paused studies had 383 releases.
The checker's only report was of two evaluations that were abandoned although K sites had confirmed their round. Two of the three replicas were killed 0.15 s after its commit, and stayed down
past the deadline. P4 requires that abandonment, and the shares that were already sent are a known issue. Both tutorials of 0.4.0 ran from a wheel, and the first tutorial with the dashboard's files from a git URL.

## A third check, with large rosters

A third tester added the `large` profiles, with 64 and 68 sites, and stalled disks so that rounds meet deadline ranks. Its runs' figures were lost, and are not claimed here.

## A fourth check

A fourth tester, who wrote none of the product, listed the promises of the brief and of `docs/`. The tables above cover P0 to P4, the commands and the features. These were left:

| Promise | Check | Its mutation |
|---|---|---|
| A read reflects every change that completed before it, although views are cached | After each command, the study, its analysis and the list are read from every replica (`reads`). All replicas end with equal views. | A lowered revision fails it |
| No site starts a pruned trial, although a failover no longer restarts the wait for a lease | `run_lease_cuts.py` cuts off a site with a queued training, and frees its slot at the prune. Leaders are killed and paused in between, and wall clocks step forward. | With a wait of 1 s, 5 of its 6 cases fail |
| No step of a wall clock moves the log's time | `run_clock_steps.py` steps one, two or all replicas by 1.5 s to a day, during failovers and restarts of all replicas or all sites | None |
| `resume` is refused until a yielded share fits | Commands in each order, with and without `total_noise` | It found a bug |

The checker had excused a pruned trial that started within 2 s and a round trip of its prune. P3 does not, so it now excuses nothing.

**Two wrong guesses.** Random cuts of sites with one slot (`leases`) seemed a test of the lease, but passed with the wait of 1 s too. So did the first directed script:
the scheduler withdraws a queued training 0.4 s after a site falls behind, so the cut must come sooner than that.

| Run on d9386c1e, with 8 or 12 sites | Outcome |
|---|---|
| `features`, `joint`, `commands`, `leases` and `reads`, for 100 to 150 s each | No violation in 778 releases and 1,189 views |
| 17 clock steps | The confirmed time stayed within -0.03 and +0.59 s of real time |
| Six cuts under a lease | No start. The prune came 15.3 to 21.7 s after the cut. |
| The upgrade from 0.4.0, paused and in flight | No difference, and `audit` passed |
| Quotas | A study resumed although one with `total_noise` had taken its share, or the reverse. Fixed in 95f3df0d. |

On later commits up to 6042e91d, `near_k`, `resumed_rounds`, `small_budget`, `five`, `roster`, `snapshots` and `large_near_k` had no violation in 1,504 releases. Nor had `budget` on fa0c2098. Three reports were no new bugs:

- In `planned`, six evaluations were abandoned after K sites had confirmed their round. Seven of 12 sites were cut off within 0.7 s of its commit, until after the deadline.
- In `large_ranks`, four evaluations were abandoned although K sites confirmed their round. The profile had stalled all 68 disks until 3 s after the deadline, so P4 required that.
- A second run of clock steps failed the script's first bound, of 1 s from real time: 19 faults had added up to 1.2 s. Each failover adds about 0.05 s on purpose, since an early
  deadline is safe, and only durations matter. The script now allows a gain of 1 s at once, and a lag of 0.5 s instead of 1 s. The same seed then lagged by 0.02 s at most. No one else has checked this change.

### On the final source (02f3774d)

| Check, on new seeds | Outcome |
|---|---|
| `features`, `three`, `joint`, `commands`, `reads`, `near_k`, `five`, `small_budget` and `large` (seeds 4600 to 4609), for 80 to 120 s each, with 8 to 68 sites | No violation in 1,494 releases, 662 acknowledged writes, 661 views and 16,744 decisions in ledgers. Three evaluations were abandoned, without K sites or a majority. |
| Their faults | 79 stops and pauses of replicas, 118 of sites, 31 cuts, and 16 lost disks of replicas and 22 of sites |
| 11 clock steps | The confirmed time lagged by 0.04 s at most, and gained 1.8 s in all |
| Six cuts under a lease | No pruned trial started |
| Three replicas upgraded from 0.4.0, once paused and once with a running study | Results, rows, spending and exported models were equal, all studies completed, and `audit` passed |
| The samples of formats 1 to 5, and the test of flipped bits | Passed |
| Old and empty disks, with 3 and 5 replicas (seeds 4601 and 4602, three cycles each) | Nothing was lost |
| A wheel, and a `git+file://` URL, outside the checkout | Both tutorials of 0.4.0 ran from the wheel, and the current `digits` and `screening` from the URL |

Not run: more than 68 sites, a commit after an expiry at 64 sites or more, real packet loss, a pause by a hypervisor, and the Flower tutorial from a wheel. `common_seed` was only reviewed.

## The checks of 0.6.0

A tester (a model) who wrote none of the code recorded clients' requests under kills, pauses, cuts, old and empty disks and clock steps. The checker covers releases, decisions, budgets, deadlines, commands and quotas, and caught 16 of 16 tampered records.

| Source | Sites | Releases | Violations |
|---|---|---|---|
| 782d35aa, the final one | 8 | 411 | None |
| 471ffd66 | 12 and 20 | 1,284 | None |
| 7bd5716c | 8 to 12, four runs | 2,136 | None. The harness made one site exit |
| 7bd5716c | 240 | 405 | **16 abandonments against P4** |
| e3a495af | 240 | 613 | **63 abandonments against P4**, and three stalls of 23 s |
| About 39261d81 | 8 to 24, three runs | 1,111 | 9 abandonments against P4, on saturated cores |

No run lost data, changed a release or overspent a site's budget. The 16 came within about 20 s of a leader's death or a restart of all replicas, on a machine with almost no idle CPU time.
That fits the known overload, but it is not shown: a run with the data in memory was not made, and one evaluation had 181 trained sites 15 s before its deadline, and no plan. **So P4 is not confirmed at 240 sites under such faults.**

On 7bd5716c, the quick start ran from a wheel and from a git URL outside the checkout. Three replicas and four sites of 0.5.0 were upgraded with ordinary, external and joint studies,
which were paused as the changelog says. Results, spending, quotas and models were kept, `audit` passed, and the three tutorials of 0.5.0 ran.
