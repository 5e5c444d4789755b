# Deterministic simulation and the promise checker

## Problem

P1 to P4 must hold through crashes at any point. A real run with one fault takes 10 to 30 s and does not
repeat, so real runs cover a few dozen schedules. And `promise_violations` was an empty list.

## The simulator

`tests/deterministic/` puts thin shells around the production `SiteCore` and `LeaderCore`. A seed first cost about
0.11 CPU-seconds, the checker included, and costs 0.5 since journal/decisions/one-fault-model.md.

| Decision | Alternative | Why |
|---|---|---|
| 3 to 6 sites and 2 to 6 trials; 4% of the seeds have 7 to 12 sites | Larger rosters | A run with 24 sites and 120 trials takes 1 to 4 s. Quorum edges are also more frequent in a small roster. |
| Each seed draws three kinds of fault, and switches most features off | All faults in every seed | Repeated faults of one kind reach states that a mixture hides, such as a rollback after a rollback. |
| A crash comes after a drawn number of effects | A crash at a drawn time | Effects of one step share a virtual instant, so a time never falls between them. |
| The leader steps after events, and idle intervals double up to 0.5 s | Its real 20 and 100 ms | One abandonment would cost 170 idle steps or more. The price: the real timer granularity is not tested here. |
| The log is one fenced list | A model of etcd | The store has its own contract suite against real etcd. |
| Rounded normal noise from the seed, recorded per contribution | The exact sampler | The record lets every seed compare each total with its plaintext sum. |

These alternatives were not built; only the 24-site cost was measured.

## What it found

No seed has violated P1, P2 or P3. All five bugs cost liveness, and no real run had shown them.

| Bug | Frequency | Fix | Test in `tests/virtual/test_recovery.py` |
|---|---|---|---|
| A site that missed a step stayed suspected. With too few other sites no round was planned, so nothing asked it again, and the study hung forever. | With the next row, 8 of the first 2,000 seeds (6 inspected) | An idle pool replaces one round, as a probe | `..._missed_one_step_is_asked_again` |
| After a congestion the round-trip estimate was too long for any deadline. Only rounds update it, so every later trial was abandoned, forever. | See above | The same probe | `..._past_congestion_does_not_block_plans_forever` |
| A 27 s pause of the leader became a round-trip sample. Even with the probe, it took 18 to 37 s to decay, and trials were abandoned. | With the next row, 5 of the next 8,000 (3 inspected) | Clamp a sample to the hard timeout, and the estimate to twice the last sample plus 0.5 s | `..._long_pause_of_the_only_replica_...` |
| A round whose requests were lost in reconnections waited for the hard timeout. | See above | Replace it once K answers are impossible | `..._requests_were_lost_are_replaced_at_once` |
| A slow link was left out of cohorts whenever enough other sites were connected, even if those had declined. The evaluation was abandoned with K sites ready. | Seed 25940 of 50,000. It is rare only because generated links are equal; with one slow link it is certain. | Include slow links when an evaluation reaches K only with them | `..._slow_link_joins_the_cohorts_that_need_it` |

The first two share a cause: an estimate that only rounds correct was allowed to prevent rounds. We
considered letting a suspicion expire, and planning regardless of the estimate. The first makes rounds wait for
dead sites again, and the second charges budget for rounds that cannot finish.

A scripted test that flips bits of a snapshot found a sixth. `zipfile` raises `RuntimeError` for a flipped
encryption flag, which stopped the replica at every start instead of replaying the log.

Two faults were in the test code:

- 2 of the 24-site runs reported an inexact total. A repeated training had diverged only once, and an old disk
  brought back the first score while the oracle expected the second. A repeated training now gives the same score.
- With a log that lost its tail, and wiped sites, the checker reported P1 but not P3: the new leader made the
  same decisions again. It now reports one evaluation that closes at two log indices.

## Sweeps

| Code | Seeds | Failed |
|---|---|---|
| First version | 0 to 1,999 | 8 |
| With the probe | 0 to 10,499 | 5 |
| With all fixes, before the larger rosters | 2,500 to 8,499 | 0 |
| `eb8759e` | 0 to 13,999, stopped for the oracle's fix | 0 |
| `1d32ae9` | 0 to 49,999 | 1 (the slow link) |
| `19d52e4`, with every fix | 50,000 to 61,999 | 0 |
| `a13b9e4`, with the final round engine | 100,000 to 150,399 | 0 |
| `88c28a9`, with late plans, cuts to exactly K sites in 15% of the seeds, and the stricter P4 | 300,000 to 319,999 | 0 |
| One-off runs with 24 sites, groups of 3, K = 16 or 6, and down to exactly K sites | 149 | 2, both the oracle's fault |

The first full sweep was `nice python -m blindtune.simulation.virtual --count 50000 --workers 6`, and took 926 s. It
compared 372,789 totals with their plaintext sums, 28,547 of them from fallback rounds. It had 37,393 leader
crashes, pauses and depositions, 87,935 site crashes (49,841 with an old or empty disk), 5,462 roster changes,
and 7,092 studies that exhausted their budget.

`tests/virtual/test_sensitivity.py` measures how quickly the schedules expose an injected bug:

| Injected bug | First failing seed, from 0 |
|---|---|
| A snapshot loses the open charges | 1 |
| A ledger checkpoint loses the spending | 9 |
| A site ignores the log's charges | 20 |
| Appends are not fenced | 32 |

Not covered by seeds: permanently unequal links, a restore from a backup, training slots, the Gaussian-process sampler, and rosters above 12 sites.

## The checker

Safety needs only order, so it is exact. P4's liveness needs time, and a busy machine looks like a slow leader.

| Option for P4 | Result |
|---|---|
| Report every abandonment with K ready sites | Rejected: a legal outage or an overload would raise it |
| Excuse the scenario's fault intervals only | Rejected: an overload is in no schedule |
| Count a site only while its own trace shows a message every 2 s, and no round took over 3 s | Chosen at first; see below. It misses a leader that falls silent, which the virtual runs catch: they excuse only true outages |

Means are compared with the scores in the ledgers, not with the objective, which may be random. One mean is
tested at 8 standard deviations. All errors together are tested for bias and variance, which is what
catches too little noise: at 296,000 releases the bounds are 1% of the standard deviation.

With those limits and no knowledge of the outages, it reported nothing on 500 seeds that have a stall,
crash or disconnection of over 9 s. It reported nothing on 25 real runs with 12 to 1,000 sites, which included leader, site and link faults, some at a
load average above 100 on 32 cores, and nothing on a full run of `scenarios/consortium.toml`. That run
(240 sites, 295,693 evaluations) takes 17 s with 12 worker processes, and 92 CPU-seconds. Parsing the 160 MB
CSV file is 9 s of it; the workers read the ledgers meanwhile.

### A stricter P4

That rule missed every finding of journal/decisions/fault-campaigns.md. It excused all evaluations around any round of over 3 s, and a round
that waits for a timeout takes that long. It excused a site that was no participant, and one that had dropped
out of any earlier attempt. And a silent leader made every site look absent.

| Now | Why |
|---|---|
| A site responds while it is connected to its leader or a majority, outside its scheduled faults | Silence proves nothing about the site. A site notices a cut late, hence the schedule. |
| A site process traces its own stalls of over 2 s | They separate a starved machine from a silent leader. |
| Slow rounds lengthen the window to four median rounds, and only released rounds count | Overload explains a late release, but not an evaluation that waits while rounds finish. |
| Any site that could have the shares counts after a commit | See journal/decisions/late-plans.md. |
| Excused abandonments are counted by reason | "No violation" used to hide how much was not judged. |

`tests/checker/test_liveness.py` has a silent leader, a missing election, the round of run 8, rounds that keep timing out,
and an evaluation that is neglected under overload. Three mistakes on the way:

- A `Ready` of an earlier process counted, although its score was lost: 6 false reports in 2,500 seeds. The seventh
  report was true (late-plans.md).
- A round counted as released once K sites had *sent* shares. Sites behind a cut do, so the stuck round of run 8 excused itself as overload.
- Sites that reconnect learn that an evaluation closed, but not how. That left 1,416 of 3,064 abandonments of one run
  uncounted. The published outcome now fills in, which can only add reports.

Two real runs with 30 sites, K = 20 and 600 ms had no false report. With K - 1 sites, all 1,600 abandonments were
`too_few_sites`. The other ran on one core, with a median decision latency of 13.5 s, 10% dropouts, a lost majority, wiped sites
and cuts: 2,946 `too_few_sites` and 118 `overload`. No 240-site run was judged.

Of the earlier findings it would report run 8. A and B abandon nothing, and in C and D fewer than K sites of a cohort stayed through
the attempts, so those would appear only as counts. A leader that is starved for 10 s while its sites run is reported.
Runs on separate machines have no schedule, and keep the rule of 2 s.

## The 70 failing seeds

On `b6ad8fb`, 70 of 50,000 seeds failed (independent-promise-check.md). Only five of their numbers were kept, so the causes
come from those and from about 30,000 further runs. Some sweeps took only seeds with several faults, small budgets or a cut leader.

### Faults of the product

| Cause | Seeds | Fix |
|---|---|---|
| A leader that was cut from some sites committed a round with exactly K share holders. The cut sites never got shares, so one dropout lost it | 3100692, 20066090, 40085011 | Two rules; see below |
| A survivor restarted before the commit, and was assumed to have the plan | 3700166, 44 | It gets a late plan |
| Trainings that a reassignment had revoked counted as lost for good, so one decline closed the offer | 3903135, 10426412 | Only declines close it |
| Prepared rounds lacked a site that had only been late, and were replaced after a hard timeout | 20080200 | A site that responds again counts as joined |
| A round without a spare site was planned while a restarted site waited for the next one | 10135805, 10607446 | Only the closing window takes that round |
| Stall: a committed evaluation counted as queued at sites that never reported it to a new leader | 30017219, 30046664 | It is load only where it runs |
| Stall: after a congestion, the next offer was still 3 s away | 3303236, 30457203 | The interval is at most 2 s + 2 round trips |

The cut leader needs both rules. With at most 1.1 K sites, it hands over 0.5 s after its gateway finds a site silent that another
replica reaches. Until then it plans only what is in its closing window. Of 88 seeds with a partial cut and dropouts, two of them known failures:

| | Failed |
|---|---|
| Neither rule | 7 |
| Only the prompt handover | 7 |
| Only the wait | 7 |
| Both | 2, each with several leader faults |

The first guess was that the handover sufficed: it fixed four of the first five such seeds. Awaiting silent sites 1.5 s longer did not fix the fifth.

A seed is a poor regression test. Three stopped failing without their fixes after an unrelated change of timing, so
`test_returning_sites.py` and `test_offers.py` script those schedules.

### Faults of the checker and the harness

| Report | Seeds | Change |
|---|---|---|
| None, for sites that returned up to 0.5 s before the closing window | `short_deadline_cuts` | The tolerance for clocks is 1 ms, the rounding of the results |
| A stall at a site that was cut before its first `Sync` | 10416410 | That silence counts like a later one |
| A stall while sites had reserved their whole budgets | 3303549, 5002648 | A refusal lasts until the refund |
| A late deadline, by a training that a restart had ended | 3303890 | Only the current process's trainings have started |
| P4, with 5.6 s for a handshake and a round at a round trip of 1.75 s | 10724602, 3406242 | With degraded links, seeds are judged by the whole closing window |
| P4, with a score that a power loss had taken | 5002098 | The site is judged by its training time. The first version did that after any restart, which a second check rejected |
| P4, after a replayed `Lead` left a site waiting for `Sync` | 10061201 | The connection ends with the fault, as TLS would end it |
| An exception: a deposed leader lacked the study of a command | 3304648 | The command waits for the next leader |

Both simulators now detect a cut from all sites after 1.75 s, and from some after 3.75 s. A test compares both with the gateway.

### What remains

| Code | Unfiltered seeds | Failed |
|---|---|---|
| `b6ad8fb` | 50,000 | 70 |
| `9a3a7d3`, with the shorter interval | 6,633 from 3,305,500 | 1 |
| `c984098`, partly with the wait for cut sites | 7,681 from 5,000,000 | 6; the checker's changes removed 2 |
| `687d7f2` | 6,587 from 6,100,000 | 0 |

These seeds still failed when they were last run, and nothing excuses them:

| Seeds | Cause |
|---|---|
| 3308572, 5004184, 20179804, 40067884 | Several leader faults in one closing window, which covers one. The summary counts them as `failed_with_repeated_leader_faults` |
| 5004049 | Probably the checker. A deadline started with K results, one of those sites was wiped, and the checker expects a queued site to have started at once |
| 5005573 | Probably the checker. A stall counts a site that only the followers reach |
| 5003597 | K = n = 23 with dropouts ends after 824 s, and the limit is 600 s |

| Counted gap | Seeds of the last sweep | With default settings | Removable |
|---|---|---|---|
| Short deadline | 30 | No: they have a base of 5 s | No |
| Roster change | 29 | Only if sites restart before the leader has adopted the roster, against the documented steps. With 11 s between replicas and sites, 1 of 43 such seeds kept it; all its sites had lost power | Only if sites served two rosters |
| Missing shares | 2 | Yes, near K: a site starts after a round's preparation, and a holder drops out after the commit | Only with a key on disk (late-plans.md) |
