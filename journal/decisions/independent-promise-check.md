# Independent promise check

The built-in checker shares its authors' assumptions. This check was written separately, without reading that
checker's code. It judges from the sites' traces and ledgers, and from what a researcher's client was told by
each replica during the run. It ran on `322a65a`, and again on `27564e6` after the fixes. The [latest check](#the-check-after-version-030)
is at the end.

## Promises checked

| Source | Promise | Check |
|---|---|---|
| P0 | No single site's score is seen | One plan and one survivor set per round; reveals only after K confirmations; survivors submitted; whole groups outside fallback rounds |
| P1 | One unchanging release, from K sites | Shares are revealed in one round per evaluation; the API's cohort is the confirmed one; closed rows never change on any replica; each mean matches the ledgers' scores within 6 standard deviations |
| P2 | No overspending | Own zCDP accounting of every submission; the last ledger charges every revealed contribution, also after a wipe; measured noise equals the declared noise |
| P3 | Decisions survive and move forward | One decision per evaluation and one hash per log index; the API has every decision that a site saw; nothing reopens; no training after a trial's end |
| P4 | Rungs close in time, or release nothing | No late release; no value on an abandoned row; no abandonment while K trained sites were connected to a majority for the last 6 s |
| API reference | A read reflects every completed change | Acknowledged creations and cancellations, and seen decisions, appear in every later read of each replica |
| Replication | Old and empty disks recover by themselves | The checks above, across wipes and rollbacks |

The noise on a total was 0.001, so that one wrong cohort member shows in a mean. Each of 13 alterations of the
evidence, at least two per promise, is detected.

Not checked: the masks (traces hold no submitted vectors), leakage over a campaign, a lying coordinator, full disks,
backups, roster changes, clock skew, and more than 32 sites. Means were compared only where every member's ledger survived.

## Runs

| Run | Faults | Releases | `322a65a` | `27564e6` |
|---|---|---|---|---|
| 32 sites, one overloaded machine | 24 overlapping faults of every kind | 21,682; 21,730 | Finding 2, once | No violation |
| 32 sites, one machine | Exactly K sites through a killed, paused and isolated leader; budgets run out across restarts | 12,674; 12,683 | No violation | Finding 2, 297 times at one site |
| 28 sites on 7 machines, 3 replica machines | Two-way and one-way partitions; power loss of the leader, all replicas and sites; paused leaders; empty and old disks; budgets run out | 77,795; 78,481 | Findings 1 and 2 (917 times) | No violation |

The highest spending was 99.995% of a budget. On separate machines all means were compared, and their errors had
0.99 to 1.01 times the expected standard deviation. No API read was stale. In the second run all studies ended as
`budget_exhausted` with a result. In the others, one or two studies were still running when the run was stopped.

## Findings

1. **P4 violated, fixed in `27564e6`.** A leader that was partitioned from the sites, but not from its followers,
   kept its term. All sites were connected to a majority, yet there was no decision for 32 s, and 535 rungs were
   abandoned, 508 of them with K trained sites. No simulated fault had this shape. Now the leader resigns: three such
   partitions each cost under 5 s and no rung.
2. **P3, minor, mostly fixed.** A site could start a training just after it had received the end of the trial, if that
   update arrived during a ledger write. The agent now checks again. One batch of 297 still started after its closing
   update, by 5 ms in the two that were inspected. The probable cause is that the synthetic trainer admits a batch one
   event-loop turn after the agent hands it over. The repetition confirms that.
3. **A 9.3 s failover, against a target of 8 s.** The leader lost power 7 s after a follower had restarted from a power
   loss. That follower was elected with 4 of 28 sites connected. No rung was abandoned. `d197799` fixes it; see the repetition.
4. **`blindtune simulate` mishandled studies created through the API during a run.** It raised `KeyError`, and on `27564e6`
   it also reported their 10 decisions as lost. That report was false: the results list only the studies of the scenario.

Two documented limits occurred. Restarting sites after a commit abandons those evaluations, although K sites respond again a
second later. And up to 151 abandoned evaluations in a run had K reveals sent, so a coordinator that received them could compute the total.

## A wrong guess in this check

Its first version took a site's open connections as proof that the site responded. A site notices a silent link
failure only after up to 30 s. On `27564e6` that produced 425 false P4 reports, all in intervals in which the fault schedule had
partitioned so many sites from every replica that fewer than K were left. The check now reads those intervals from the
schedule, and still reports all 508 cases of finding 1.

That correction was reviewed independently. In the evidence of all three runs, every release was relabelled as
abandoned, and both versions judged it. They differed only for deadlines in, or up to 6 s after, a partition that
left fewer than K sites. With exactly K sites left, the corrected check still reported 9,213 cases.

## Repetition on the final code

The scenarios, seeds and fault schedule were unchanged. The last row is a new schedule.

| Run | Commit | Releases | Result |
|---|---|---|---|
| One machine, 24 overlapping faults | `3a38daf` | 21,725 | No violation; all 13 alterations detected |
| | `a13b9e4` | 21,906 | No violation |
| | `56b95b2` | 22,019 | No violation |
| One machine, exactly K sites | `3a38daf` | 12,677 | No violation, but see below |
| | `a13b9e4` | 12,671 | No violation |
| Separate machines, the schedule above | `3a38daf` | 78,630 | Finding 2, 204 times; findings 5 and 6 |
| Separate machines: a replica loses power every 10 s, 12 times; then the leader is cut from the sites 3 times | `a13b9e4` | 52,078 | No violation, nothing abandoned |

The highest spending was again 99.995%. On separate machines the errors of the means had 0.997 to 1.004 times the
expected standard deviation. The first run with exactly K sites spent its budgets after 135 s, and ended just as a
fault had deleted four sites' disks. The check reported their missing ledgers, and that run's later faults never occurred.

- **Finding 1 stays fixed.** The three cuts of the last run cost 4.5 to 4.6 s each.
- **Finding 2 is explained, and is not confined to the simulator.** The agent hands over a batch, the closing update
  arrives, and the back end learns of it only after the agent has persisted it. The synthetic trainer starts the whole
  batch in that window: 204 trainings, 2 to 88 ms after the update, 203 of them of abandoned rungs. The production back
  end, given 297 trainings and their cancellation 5 ms later, started one per slot, cancelled both and reported no
  score. `bf7a82d` closed this window: the agent cancels before the write, and neither back end starts a training
  that was cancelled while it waited for a tick or for its trainer's import.
- **Finding 3 is fixed.** Seven power losses hit the leader, each 7 s after a follower had restarted, and that follower
  was elected in four. Decisions paused for 1.0 to 1.7 s, against 9.3 s before and a target of 8 s.
- **Studies that were still running did not hang.** After the budgets ran out, their last evaluations waited for the
  last rung's deadline of 123 s. Left to run, all three studies ended as `budget_exhausted`.

Two slow recoveries were left. Each occurred once, and neither broke a promise. Both were
[reproduced and fixed later](stalled-connections.md).

5. **17.3 s without decisions after all replicas lost power for 3 s** (9.6 s the second time). A site pings its other
   connections only when a message arrives. So sites kept dead connections to the new leader until it resigned after 8 s.
   A partition followed 4 s later, and 4 rungs were abandoned in its first 3 s. Pinging on every new connection should help.
6. **15.2 s when the leader was cut from the sites just as a follower's 30 s cut healed**, against 4.8 s before
   `d197799`. That follower was elected. Some sites received its first message, but synchronized only after they had
   reconnected 10 s later. The probable cause, unconfirmed, is that the new pings had put those sockets in TCP
   retransmission backoff, which `TCP_USER_TIMEOUT` would bound. No rung was abandoned, but a shorter deadline could be.

The names, defaults, limits, commands, links and test paths of the documentation were compared with the code. The
replication page gave a wrong procedure for a new address and offered a change of the replica count that no command
makes. The search page lacked the closing rule that another page linked to. All are corrected. The measured figures
were not measured again.

## Repetition after sealed shares and late plans

A third checker author adapted the check. The promises are those of the first table, with these additions. Groups had
their default size of 4.

| Source | Promise | Check |
|---|---|---|
| P0, P1 | Sealed shares disclose nothing that confirm and reveal did not | A release needs K sealed or K revealed shares. Only participants seal, and only after a commit. Every commit that a site saw counts as an exposure. |
| P0 | Submissions are masked, and pads are used once | With a patched trace recorder: submitted values and their sums are never small, their bytes are uniform, none repeats, and a site never sends two different responses of one kind in a round |
| Late plans | A late site never submits | Every submitter received the plan itself |
| Seed repair | It occurs only after an invalid message | No `Seeds` or `RejectMacs` among honest sites |
| Running studies | An outage never ends a study; short deadlines do | Final states |

Each of 22 alterations of the evidence is detected. The runs with
the patched recorder are marked *. They hold 5.5 million submitted values.

| Run | Commit | Releases | Result |
|---|---|---|---|
| 32 sites, the 24 overlapping faults | `3f3d663` | 22,210 | No violation |
| 32 sites, a rotating set of exactly K, slow links among them, a 75 s outage | `3f3d663` | 17,112 | Finding 7, 34 times |
| 32 sites, exactly K through leader faults; budgets run out | `7ac1b50` | 12,664 | No violation |
| * 32 sites, 600 ms, 24 random faults with K to K + 3 sites | `a4d671e` | 20,466 | No violation, nothing abandoned |
| * 32 sites, 5 replicas, random faults, 2% dropouts | `a4d671e` | 20,586 | Finding 7, 3 times |
| * 32 sites, training 300 times slower for 110 s, a failover, a cancellation | `a4d671e` | 5,535 | Only the study without a release ended, as documented |
| * Separate machines, 200 ms, the first schedule; budgets run out | `213584c` | 80,067 | No violation |
| * Separate machines, 600 ms, faults aimed at the leader, exactly K sites, old and empty replica disks | `213584c` | 57,961 | No violation, nothing abandoned |

The highest spending was 99.995% of a budget. On separate machines all means were compared, and their errors had 0.996
to 1.004 times the expected standard deviation. **Finding 2 did not occur in any run.**

Seconds without a decision on separate machines, against a target of 8 s. Each figure is one occurrence.

| Fault | 200 ms | 600 ms |
|---|---|---|
| The leader loses power, is paused, or is cut from its followers | At most 2.7 | Power loss only: 2.5 to 3.0, then a second gap of about 3 |
| The leader is cut from all sites as a follower's cut heals (finding 6) | 5.4; and 5.4 after a smaller partition | **8.1** after 30 s; **8.1** after 19 s, one-way |
| The leader is cut from 12 sites as a follower's cut heals | 3.3 one-way; 3.1 | |
| All replicas lose power for 3 s (finding 5) | **8.1**, **8.5** | **11.9**, **11.2** |
| The same, from their restart | 5.1, 5.5 | **8.7**, 7.8 |

Findings 5 and 6 are fixed: the stalls of 15 to 17 s are gone. At 600 ms the target is narrowly missed. A leader that
is cut off resigned after 6 s there, and its successor needed 2 s more.

7. **A documented limit of P4 occurs when the set of K sites changes around a failover.** A round was committed with
   exactly K sites, some of them vanished or fell silent, and the leader changed. The sites that returned got a late
   plan, but the shares had been in the old leader's memory. So 34 and 3 evaluations were abandoned, although K sites had
   been back for at least 10 s. The limitations page named only restarts, and now names this too. The check reports only the 3:
   the returning sites had not trained the 34, which were found by reading the rounds of the abandoned evaluations.

The check was wrong once. It reported 50 more abandonments in the run with 5 replicas, where the scenario had silenced
members of the committed round and left K - 1 responders. It now counts such a site as not responding. A second reader found that
correction to match P4, under which a site responds only if it stays through the round. Relabelled releases are still detected.

Not checked: seed repair and invalid MACs, which need a faulty site; the cryptography of the seals; the production trainer
back end; the search's quality; packet loss; and what the first section lists, except the masks. A replica that was
cut from the sites was never elected, in three attempts, so that documented delay was not measured.

One later commit, `4e6bbdf`, limits forced promotions. The same scripts, run by that commit's author with the 24 overlapping
faults on one machine, found no violation in 22,294 releases. As in the first run, the scenario ended at its time limit.

## Repetition after assignment and the exposure budget

A new script, whose author wrote none of the product, read the sites' traces and the downloaded results. It shares
only the decoders and the objectives with the product. Seven alterations of the evidence, which cover P0 to P4, were
all detected. The script is not in the repository.

| Promise | Check |
|---|---|
| P0 | Shares only for K sites that submitted. Its own exposure accounting stays within 50. A regression on all unmasked totals has a standard error of at least 0.1 for every site |
| P1 | One plan and survivor set per round, and one unmasked round per evaluation. The published cohort is that of the sites. Every mean is within 6 `noise_sd` of the objective's |
| P2 | Its own zCDP accounting of every unmasked contribution, across wipes, and the traced ledger sums stay within the budget |
| P3 | One decision per evaluation and one hash per index. The results have every decision that a site saw. No rung without a promotion, and no training after a trial's end |
| P4 | No late release. No abandonment if K sites responded for the last 5.6 s and neither declined nor dropped out. Queues, failovers and training time excuse nothing |

### Runs

All runs had 3 replicas and links of 2 Mbit/s and 600 ms. The first four are the files in `scenarios/faults/`, with 240
sites on 4 machines of 8 cores and each replica on a machine of 4 cores. Each machine injected its part of the faults,
those on the leader about 0.7 s late. The others used `blindtune simulate` on one shared machine, with two studies.
A cell has the releases and the abandoned evaluations of one run.

| Run | `04fe186` | `99c76ad` | `1982749` |
|---|---|---|---|
| `exactly_k60` | 100,304; 37 | 100,292; 0 | 99,858; 0 |
| `exactly_k160` | 100,059; 13,003 | 100,304; 0 | 100,304; 0 |
| `replica_loss` | 125,310; **17** | 125,448; 0 | 125,440; 0 |
| `budget_exhaustion` | 63,967; 2,743 | 63,759; 2,570 | 64,210; 3,435 |
| 24 sites, 1 slot, 9 epochs of 5 s and 1 s, 10 site and replica faults | 48; 0 * | | 48; 0 |
| The same with 2 slots, 8 s and 1 s, and 5% dropouts | 71; 0 * | | 69; 0 |
| 24 sites, 1 slot, 4 s and 1 s, exactly K = 16 for 200 s, restarts, 2 failovers | 47; **8** * | 48; 0 | 47; 0 |
| 36 sites, 2 slots, 27 epochs of 1 s and 0.5 s, 8 faults, 5% dropouts | 136; 0 (`c25beeb`) | | 136; 0 |

The runs marked * started on `a619444`, and the checkout advanced while they ran. The bold abandonments violate P4.
All others had fewer than K sites. P0 to P3 held in every run. On `1982749`, contributions cost at most 98.9% of a
budget, and at 240 sites the errors of the means had 1.000 to 1.001 times the declared standard deviation. Two of its
small runs reached their time limit of 420 s with one evaluation open and not overdue.

### Findings

8. **P4 violated, fixed in `28bcc46` and `99c76ad`.** With exactly K sites and one slot, admission overbooked the
   slowest site, which every cohort needed. Evaluations with shorter deadlines overtook its queue, and it then started
   trainings too late to finish them. Five of the 8 were admitted at least 53 s after the other sites were cut off.
9. **P4 violated, fixed in `b6f7a2e`.** 17 evaluations were abandoned with K sites ready. The three that were inspected
   had K ready 25 s before their deadline. A wipe and a failover aborted two rounds. The new leader gave its few
   prepared rounds to other evaluations, and planned these 6.4 s after the sites had synchronized. The finding depends
   on timing, so two clean runs are weak evidence for the fix.
10. **The built-in checker excused finding 9; changed in `65647ec`.** It counted a wiped replica as absent for 20 s,
    although that replica led after 14 s. The change was not tested on that evidence.
11. **A short outage spends most of the lifelong exposure budget. This breaks no promise, and is only reduced.** In
    `exactly_k60`, 35 s with exactly K sites gave 24,223 split releases, most with a `noise_sd` of 0.9 to 2.4, and cost
    up to 76% of it. Opening nothing useless (`b6f7a2e`) left 13,783 and 75%. More noise on useless releases (`ebb0b24`)
    left 55%, in a run with 10,172. `exactly_k160` did not improve: 66%, 65% and 71%.
12. **Open: 30 of the 40 result intervals contained the true score** in the last `budget_exhaustion` run. The probable
    cause, unconfirmed, is that sites without budget are missing from the last cohorts.

Since `b6f7a2e`, nothing is open when the two `exactly_k` scenarios cut one more site, so they no longer test K - 1.

Not checked: the masks, the entries of the ledger files, the replicas' log files, API reads during a run, a lying
coordinator, real power loss, several datasets, weights, and the production trainer back end.

## The check of version 0.3.0

The product's checker was written with the scheduler that it judges, so both could share a mistake. A second checker, written
from the promises by someone who wrote none of the product's code, judged the same runs.

### Method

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

### Result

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

### Deterministic simulation

| Commit | Seeds | Failed | Kinds |
|---|---|---|---|
| `759aed1` | 8,000 | 24 | 5 hangs, 10 P4, 9 stalls |
| `13c03f7` | 15,000 | 17 | 9 P4, 8 stalls |
| `b6ad8fb` | 50,000 new ones | **70** | 34 P4, 34 stalls, 1 wrong end state (fix 7), 1 error of the harness (3304648 pauses a study that does not exist) |

The 50,000 are ten ranges that start at 3,000,000 + 100,000 i, with 12,000 seeds for i = 3 and 4 and 3,250 otherwise. None broke P0 to P3 or had a wrong total.
Of 20 replayed P4 failures, 9 have a leader that is cut from sites (such as 3100692). The others (such as 3700166 and 3903135) and the
stalls are not diagnosed. All 26 P4 seeds that were replayed on `1db7a1e` still fail. The three known gaps fail no seed: 26,000 of the seeds
counted 373 for short deadlines, 239 for roster changes and 18 for missing shares. journal/decisions/deterministic-simulation.md has the later diagnosis.

### Faults found

| | Fault | Fix |
|---|---|---|
| 1 | After a roster change, an offer that lacked K sites stayed open for ever | It waits only while fewer than K sites are synchronized |
| 2 | A leader that was cut from some sites kept its term although declines, dropouts or a committed round made it need them | It hands over. That can still be too late |
| 3 | An outage was measured as queueing, so rounds were up to 3 s apart afterwards | Such barriers give no sample |
| 4 | With spent budgets, refunds and 3,000 new offers repeated once per deadline | Hopeless evaluations close at once, and a third `BUDGET_RESERVED` is final |
| 5 | A replica exited when all sites reconnected, in 3 of 5 runs, and once two of three replicas did. uvloop raises `ValueError` for a closed socket; the log lacked the traceback, so this cause is inferred | It is caught. No exit in the next three runs with that outage |
| 6 | Evaluations with under 3 s left shared or followed a round of 5,600 | Their round goes first. In the first 68 s of `short_deadline_cuts`, alternately: 0 and 0 violations against 88 and 1,620, by the product's checker. Fault 5 hit the first pair |
| 7 | A failed confirmation made a study that was one trial short end as `completed` | It ends as `budget_exhausted` |

### Not run

Links over real TCP; site restarts and lost disks on separate machines; a real power loss. The source changed after `b6ad8fb`, and no run with
processes had the one-way cut detection of `1db7a1e`.

## The check after version 0.3.0

**No run broke P0 to P3. P4 failed in 4 of the 15 files of `scenarios/faults/`, for 34 evaluations.** None of these is fixed.

### The second checker

A comparison with `docs/explanation-guarantees.md` found promises that `check_run.py` skipped. It now also reports:

| Promise | New check |
|---|---|
| P1 | An effective cohort size below K/3 |
| P2 | Less noise than the results declare |
| P3 | A training that starts more than one lease after any site saw its trial end |
| P4 | A deadline that starts after the first submission, and an evaluation that is open 10 s after it. A cancellation by the leader counts as an abandonment. Assigning fewer than K sites, or losing a minority of the replicas, excuses nothing |

`alter_evidence.py` makes 28 alterations to a passing run's parsed evidence, one per check. All are detected.

The checker was narrowed once, after a run. In `overload`, it reported changed releases and decisions in four downloads of the client. They were
made 5 to 7 s after the time limit, and differed only in rows that the earlier final results lacked or had as waiting. Such rows of such downloads are now skipped.

P4 is judged with the manual's deadline, which does not run in a queue. Counted from the offer, 3 of 25 releases would have been late in
`one_slot`, 8 and 12 of 46 in `two_slots`, 1 of 94 in `mixed_epochs`, 91 of 137,940 in `short_deadline_failover`, and none elsewhere.

### Review of the changed checker, scenarios and tests

| Change | Verdict |
|---|---|
| `835b064` forgets a site's report after any restart | **Less strict than the promise.** With a site that repeats no report after a restart on its own disk, the old checker reported the abandonment and the new one excused it. `5ac049c` limits the excuse to a scheduled power loss, and adds that case as a test |
| `9a3a7d3` lets a refusal last until the next offer | It could hide a stall after a refund, although both versions found an injected stall in the same 5 of 30 seeds. Since `5ac049c`, the refusal ends with the refund |
| `99f34b4` gives seeds with degraded links the whole closing window | Less strict than before, and equal to the promise |
| `9a3a7d3` replaces two seeds by a scripted outage | As strict: the checker reports a violation in it without the rule that it covers |
| `3cd3273` and `efce051` replace one unit test each | The tested behaviour changed with them |
| All other changes up to `b1c814a` | As strict or stricter, by reading |

### Runs

Each row is one run, judged by both checkers. Separate machines had shaped links: three replica machines with 4 cores and three
site machines with 8, or for `two_slots` three with 1 core and two with 2. On the single machine, a 240-site run had 20 cores, and
other work loaded the rest. `efce051` reverts a change of the admission window, and `b1c814a` includes a refactoring of the groups' arithmetic.

| Scenario | Commit | Machines | Releases | Abandoned | Violate P4 | Stalls |
|---|---|---|---|---|---|---|
| `short_deadline_cuts` | `3cd3273` | One | 139,800 | 2,992 | **31** | 0 |
| `degraded_links` | `3cd3273` | Separate | 140,878 | 1 | **1** | 0 |
| `overload`, on 2 cores, cut at 300 s | `3cd3273` | One | 51,841 | 1 | **1** | 21 |
| `near_k_with_dropouts` | `3cd3273` | One | 85,148 | 58 | **1**, by the product's checker only | 0 |
| `exactly_k160` | `3cd3273` | One | 370,836 | 11,450 | 0 | 8 |
| `exactly_k60` | `efce051` | One | 373,715 | 11,812 | 0 | 8 |
| `budget_exhaustion` | `efce051` | One | 64,384 | 121, and 11,317 cancelled | 0 | 4 |
| `replica_loss` | `b1c814a` | One | 120,290 | 0 | 0 | 0 |
| `short_deadline_failover` | `b1c814a` | One | 137,940 | 0 | 0 | 0 |
| `leader_faults` | `3cd3273` | Separate | 120,345 | 0 | 0 | 0 |
| `cuts_at_peak` | `3cd3273` | Separate | 140,262 | 0 | 0 | 0 |
| `cuts_at_peak` | `b1c814a` | One | 139,736 | 0 | 0 | 0 |
| `rolling_restart_240` | `b1c814a` | One | 120,307 | 0 | 0 | 0 |
| `disconnected_leader` | `efce051` | One | 222 | 0 | 0 | 0 |
| `mixed_epochs` | `3cd3273` | One | 94 | 0 | 0 | 0 |
| `rolling_restart_whole_groups` | `efce051` | One | 61 | 0 | 0 | 0 |
| `rolling_restart`, which opens nothing | `3cd3273` | One | 0 | 0 | 0 | 0 |
| `one_slot` | `3cd3273` | One | 25 | 0 | 0 | 0 |
| `two_slots` | `3cd3273` | Separate | 46 | 0 | 0 | 0 |
| `two_slots` | `efce051` | One | 46 | 0 | 0 | 0 |

An earlier run of `short_deadline_cuts` had 27 violations among 5,046 abandonments, by the product's checker alone. It started on
`21ca943`, and the checkout advanced during it. The highest spending was 99.65% of an epsilon, and no process exited without a fault.

| File | The violation |
|---|---|
| `short_deadline_cuts` | The leader was cut at 20.1 s, with their round uncommitted, and resigned at 22.5 s. The retry's plan reached the sites at 25.2 s, with 11,841 other evaluations behind it, and its commit at 26.8 s. They were due at 27.0 s, about 0.4 s before the release |
| `degraded_links` | The first attempt was aborted at 25.0 s, and the retry was planned only 1.9 s later. The deadline of 28.8 s passed after its commit |
| `overload` | 51 of 60 sites were ready 12 s before the deadline, which passed after the commit of its only attempt |
| `near_k_with_dropouts` | Sites returned 8.1 s before the deadline, and no plan followed. The product's checker shortens the closing window to 5.6 s without a failover; this one keeps 12 s |

Other observations:

- All abandonments of the exactly-K files have the outage that leaves K - 1 sites in their closing window. After it, the eight largest
  studies opened nothing for 18 to 19 s with K = 160. With K = 60, eight studies stalled too; the three that were read, for 6 to 7 s.
- `budget_exhaustion` released nothing from 95 s to 170 s, and small studies stalled for 61 s of that.
- K sites had sent their shares for 829 abandoned evaluations in `short_deadline_cuts`, and for 1,078 and 932 in the exactly-K files.
  A coordinator that received them could compute those totals, as the guarantees page says.

### Not run

The whole set on one commit; `overload` to its end; links over real TCP; site restarts and lost disks on separate machines; a real power loss.
Neither checker tests the masks or a lying coordinator.
