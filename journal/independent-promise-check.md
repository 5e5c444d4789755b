# An independent check of the promises

The product's checker was written with the scheduler that it judges, so both could share a mistake. A second checker, written
from the promises by someone who wrote none of the product's code, judged the same runs.

## Method

`blindtune simulate` records what each site receives, sends and trains. `experiments/promise_check/record_client.py` also downloads two
studies' results every 2 s, as a researcher. `check_run.py` reads both, the ledgers and `evaluations.csv`. It shares only the
decoders and the trace recorder with the product.

| Promise | Check |
|---|---|
| P0: no one sees a site's score | A group that was planned whole is released whole. Exposure, recomputed from the plans that a site served, is within its budget |
| P1: one release, from K sites, that never changes | One plan and one commit per round. Shares are revealed in one round per evaluation, for at least K submitters, and by K sites before the release. The cohort is that round's. The mean is within 6 `noise_sd` of the ledgers' scores. Every mean that the client ever got is the final one |
| P2: no budget is overspent | Epsilon, recomputed from every plan to which a site submitted, also before it lost its disk |
| P3: a decision survives | One hash per log index. Every outcome that a site or the client saw is the final one. Each rung follows its promotion. No site trains a trial that it saw end |
| P4: with a majority and K assigned sites, a rung closes by its deadline | No late release, and nothing left open. No abandonment if K assigned sites responded since the offer, or were ready and responded in the closing window. Only the scenario's outages and dropouts, and declines, remove a site |
| The manual: studies end; killed processes are the only ones that exit | The studies' final states, and `process_failures` |

Altering a mean, cohort, outcome, deadline or trial number in a passing run's results, or lowering either budget, makes the matching
check fail. It does not test the masks, a lying coordinator, the 15 s lease or `cancelled` evaluations. It cannot recompute a mean whose
scores a wiped ledger lost. Both checkers take the closing times and deadlines from the results.

The P3 check was narrowed once, after a run. It reported five trainings that a wiped site started after it saw their evaluations
close (by 29 ms, in the two that were traced). All five were promoted, and P3 forbids only running an ended trial.

## Result

**No run broke P0 to P3. P4 still fails in two files:** `short_deadline_cuts` and `near_k_with_dropouts`.

Each cell is one run to its end: the commit, the abandoned evaluations, and in bold those that break P4. The checkers agree unless the
cell says otherwise. Separate machines were 3 or 5 for replicas and 5 for sites, with 8 cores each and shaped links. The single machine also ran other work.

| Scenario | Machines | First pass | After the fixes |
|---|---|---|---|
| `exactly_k60` | One | `4903947`: 1 | `b6ad8fb`: 1 |
| `exactly_k160` | One | `f392b88`: 435 | `69b5fe5`: 1 |
| `replica_loss` | One | `5fd544b`: 0 | `b809ae7` with fixes 5 and 6: 0 |
| `budget_exhaustion` | One | `13c03f7`: 919, and **no study ended** | `b809ae7` with fixes 5 and 6: 1,059; ends at 241 s |
| `leader_faults` | One | `b809ae7`: 0 | `7b37003`: 0 |
| `disconnected_leader`, `mixed_epochs`, `rolling_restart_whole_groups` | One | `759aed1`: 0 | `b6ad8fb`: 0 |
| `rolling_restart` | One | `759aed1`: opens nothing, as its file says | Not run |
| `overload`, on 2 cores | One | `13c03f7`: 0, with stalls | Not run |
| `one_slot` (new) | One | `4903947`: 0 | `b6ad8fb`: 0 |
| `two_slots` (new) | Separate, then one | `6df2fc5`: 1 | `b6ad8fb`: 0 |
| `rolling_restart_240` (new) | One | `9149013`: 0 | Not run |
| `cuts_at_peak` | Separate | `759aed1`: 0 | `b6ad8fb`: 0 |
| `degraded_links` | Separate | `759aed1`: 0 | Not run |
| `short_deadline_failover` | Separate | `6df2fc5`: 0 | Not run |
| Reference campaign, K = 60, 5 replicas | Separate | `6df2fc5`: 0 | Not run |
| `near_k_with_dropouts` | Separate | `759aed1`: 76 | `b6ad8fb`: 68; **2** by the product's checker, **1** by this one |
| `short_deadline_cuts` | Separate | `759aed1`: 8,387, **2,344**. `13c03f7`: 5,470, **468** (product's checker only) | `b809ae7` with fixes 5 and 6: 2,914, **26**. `b6ad8fb`: 6,261; 0 by the product's checker, **587** by this one |

Those 587 were due 8.2 s after an outage of all sites, with a closing window of 8 s. The product's checker allows 0.5 s for clocks.
The leader abandons about 0.25 s before a deadline, also in a committed round.

The exactly-K files show less than their comments say. While the remaining sites have few whole groups, the open work drains and
little or none follows. The campaign is also nearly over at the fourth outage, which leaves K - 1 sites and explains all their abandonments.

## Deterministic simulation

| Commit | Seeds | Failed | Kinds |
|---|---|---|---|
| `759aed1` | 8,000 | 24 | 5 hangs, 10 P4, 9 stalls |
| `13c03f7` | 15,000 | 17 | 9 P4, 8 stalls |
| `b6ad8fb` | 50,000 new ones | **70** | 34 P4, 34 stalls, 1 wrong end state (fix 7), 1 error of the harness (3304648 pauses a study that does not exist) |

The 50,000 are ten ranges that start at 3,000,000 + 100,000 i, with 12,000 seeds for i = 3 and 4 and 3,250 otherwise. None broke P0 to P3 or had a wrong total.
Of 20 replayed P4 failures, 9 have a leader that is cut from sites (such as 3100692). The others (such as 3700166 and 3903135) and the
stalls are not diagnosed. All 26 P4 seeds that were replayed on `1db7a1e` still fail. The three known gaps fail no seed: 26,000 of the seeds
counted 373 for short deadlines, 239 for roster changes and 18 for missing shares.

## Faults found

| | Fault | Fix |
|---|---|---|
| 1 | After a roster change, an offer that lacked K sites stayed open for ever | It waits only while fewer than K sites are synchronized |
| 2 | A leader that was cut from some sites kept its term although declines, dropouts or a committed round made it need them | It hands over. That can still be too late |
| 3 | An outage was measured as queueing, so rounds were up to 3 s apart afterwards | Such barriers give no sample |
| 4 | With spent budgets, refunds and 3,000 new offers repeated once per deadline | Hopeless evaluations close at once, and a third `BUDGET_RESERVED` is final |
| 5 | A replica exited when all sites reconnected, in 3 of 5 runs, and once two of three replicas did. uvloop raises `ValueError` for a closed socket; the log lacked the traceback, so this cause is inferred | It is caught. No exit in the next three runs with that outage |
| 6 | Evaluations with under 3 s left shared or followed a round of 5,600 | Their round goes first. In the first 68 s of `short_deadline_cuts`, alternately: 0 and 0 violations against 88 and 1,620, by the product's checker. Fault 5 hit the first pair |
| 7 | A failed confirmation made a study that was one trial short end as `completed` | It ends as `budget_exhausted` |

## Not run

Links over real TCP; site restarts and lost disks on separate machines; a real power loss. The source changed after `b6ad8fb`, and no run with
processes had the one-way cut detection of `1db7a1e`.
