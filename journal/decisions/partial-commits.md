# Partial commits

## Problem

A round's secrets unmasked all of its totals, but P4 is per evaluation. So one cohort below its floor aborted the round, as did one expiry in a small roster. The shares for a later deadline also unmasked an earlier, abandoned total.
Up to 13 packing keys compensated with further rounds, and with 240 real sites those used up the prepared rounds just before a deadline.

## Design

A self mask has three kinds of layers, each with a secret that is shared at the threshold t.

| Layer | Covers | Secrets |
|---|---|---|
| Base | Every word. Only its shares need a proof of submission | 1, as before |
| Cohort class | That class, if the plan has several | 6, independent, so that any subset can be released |
| Deadline rank | That rank, unless it is the plan's highest | 7, a hash chain |

The layers' secrets follow from a hash of the base and the escrow secret, of which a round discloses at most one. Each pair of a rank and a class has a checksum word.

A commit's *scope* is a first rank and the withheld classes. It is in the confirmed statement and in the ledger. A site checks the floors of the scope, and locks only the scope. The rest is planned again.
`Commit` has each rank's first deadline, and a holder sends the shares of the ranks that are open by its own clock. So an expiry after the commit costs the later ranks no round trip. The leader abandons a committed rank as a whole.

Up to 27 sites, a layer's share ciphertexts travel only with a `Submit` whose plan has that layer, and the commit logs them. Their holders reveal the keystream.

Packing keeps two keys, split groups and slow links, since a round has one set of survivors. Last attempts leave in rounds of 2,048.

## Argument against P0 and P1

1. Two quorums share an honest site, which confirms one statement per round id. So all honest shares serve one set of survivors and one scope.
2. In the scope, the former argument holds: an adversary who is given every layer faces the former protocol.
3. Outside it, a word keeps a class or rank mask of every honest survivor. No honest holder reveals those shares, c colluders are within the privacy threshold, and the chain is one-way. So it is as hidden as in an aborted round.
   A site refuses an empty scope, which is the only way to withhold a layer that the plan lacks.
4. Two releases need K confirmers of the earlier round with the evaluation in scope, and K contributors in the later one. The honest site in both has either locked it, or has it in that round's `superseded_ids`.

With 2K <= n + c, two quorums can combine their scopes. They could already confirm two sets of survivors.

**Review.** A model that had not written the change reviewed it before it landed, and set seven points for attacks, which `tests/lying_coordinator/test_partial_commits.py` and `tests/protocol/test_format_5_round.py` cover.
It suspected that an upgrade drops the former flag `is_superseded` from a ledger's checkpoint. Such a checkpoint is never loaded, and the entries yield the ids. `tests/site/test_superseded_rounds.py` now fails if it is.

## Options

| Option | Verdict |
|---|---|
| A second chain, by margin | On paper. A cohort of margin 0 whose members all survive would fall with one of margin 3 that loses a group |
| Survivors disclose their mask words for any subset | On paper. Exact, and free in usual rounds. But one dropout costs a second agreement and round trip, and a second expiry between the steps leaks |
| c + 1 committees know the layers' keys | On paper. Any K sites need not include each committee |
| Every roster escrows all 15 secrets | Built. 88 of 6,000 seeds failed instead of 74. All 21 new abandonments had links of 20 to 120 kbit/s, and passed without those bytes. Seed 7036577 failed in 3, 9, 12 of 16 draws with 0, 3, 6 further secrets, and in 14 of 14 with 13 |
| **Small rosters send a layer on use** | 48 of 6,000, against 51 for the same main without partial commits. Seed 7036577: 2 of 32 draws, against 4. At 240 sites it would log 560 kB per commit |

**Rank boundaries.** `short_deadline_cuts` in virtual time, with one cut of 4 s at 17 s and 1.5 times the leader's costs. Evaluations abandoned against P4:

| Ranks of equal width in | Seeds 22 to 25 | Seeds 22, 23, 25 to 28, on a later main |
|---|---|---|
| log(remaining time) | 0, 59, 1, 185 | |
| **1 / remaining time** | 0, 0, 1, 0 | 5, 0, 0, 14, 0, 0 |
| 1 / remaining time squared | | 5, 0, 0, 15, 0, 1 |
| Without partial commits | 0, 0, 0, 0, and 0, 0 for seeds 26 and 27 | |

**This workload got worse.** The 5 and 14 expired while their round was finishing. On an intermediate commit, one seed lost 514 because the layers moved the unmasking into a worker, behind a busy step, and one lost 216, mostly rank mates before a commit.
With the excused ones, a run abandons about 2,700 instead of 2,400.

## Wrong guesses

- One round for a whole backlog seemed to need no limit. It delayed the first deadlines: the same workload lost 2,211 evaluations in four seeds, and 558 with rounds of 2,048.
- The first version stopped waiting for a short class a hard timeout before the others' deadline. With 240 real sites, 14 evaluations were withheld, apparently while their submissions were still being read. It now waits until one phase before.
- Classes by margin alone put a cohort without the sites that had just failed with those that had them. The margin now omits doubtful members.
- A round that was stuck in an outage ended 1.2 s later than before. That was not the ranks, but an optional wait for confirmations that spanned a long step. It no longer waits near a deadline.
- No test had a packed roster with three ranks, and the leader crashed on a non-contiguous array at 240 sites.

## Measurements

`experiments/partial_commits.py 101 4`: 96 sites in virtual time, means of four seeds that chose nothing. Before and after; no run broke P4.

| Workload | Releases | Plans | Latency p50, s | p99, s | Abandoned, excused | Mean exposure, % | kB per site |
|---|---|---|---|---|---|---|---|
| steady | 9,462; 9,592 | 167; 108 | 1.84; 1.81 | 2.65; 2.51 | 0; 0 | 0.04; 0.02 | 1,957; 2,025 |
| failover | 7,725; 8,011 | 189; 87 | 1.97; 1.91 | 5.29; 5.12 | 0; 0 | 0.55; 0.56 | 1,705; 1,427 |
| near_k | 3,183; 3,290 | 178; 75 | 1.94; 1.88 | 5.67; 4.93 | 259; 309 | 0.30; 0.25 | 1,141; 909 |
| returning | 5,303; 5,420 | 102; 71 | 1.83; 1.81 | 2.73; 4.27 | 972; 957 | 0.10; 0.14 | 1,226; 1,317 |
| degraded | 8,884; 9,037 | 205; 99 | 1.87; 1.82 | 4.47; 4.40 | 0; 0 | 0.41; 0.38 | 2,092; 1,857 |

With 240 real sites, one run each of an early version, on noisy hosts, these were abandoned against P4: `exactly_k160` 0 instead of 21, `exactly_k60` 14 instead of 305, and none before or after in `near_k_with_dropouts`, `below_k160` and `short_deadline_failover`.

Fixed costs of a round with 8 ranks and one class, from `python -m benchmarks.aggregation`. The former benchmark had no ranks in its plan, so it understates the former CPU time.

| | 240 sites: before | Now | 1,000 sites: before | Now |
|---|---|---|---|---|
| Up, with transport, bytes | 12,787 | 16,785 | 43,250 | 58,854 |
| `Shares` down, bytes | 1,722 | 5,062 | 6,877 | 20,337 |
| A site's CPU, ms | 4.1 | 4.4 | | |
| The coordinator's CPU, ms | 81 | 85 | | |

Of the upload, 0.55 kB at 240 sites follow the plan. The commit logs 16 bytes per survivor for the ranks, and for each class. 
**From 28 to 63 sites it is slower**, since unpacked shares add 4 to 9 kB each way. In `steady` with 40 and 63 sites, three seeds released 3.4 and 2.3% fewer, with 0.05 s more at the median and 46 and 24% more bytes.

## A rank for every deadline

Beyond 8 distinct deadlines, a committed evaluation can expire with an earlier one of its rank. Releasing it would let the leader unmask that one's total.
A round can be delayed by any time, so the planner can close this only with at most 8 distinct deadlines per round. `_MIN_REMAINING_FRACTION = 1` does that. In virtual time, with today's ranks and then with exact ones:

| Workload of `experiments/partial_commits.py` | Distinct deadlines per plan, median | Releases | Plans | Against P4 | kB per site |
|---|---|---|---|---|---|
| `steady`, seeds 201 and 202 | 13 for the three | 9,721; 9,518 | 107; 281 | 0; 0 | 2,017; 4,137 |
| `failover` | | 7,850; 7,788 | 88; 140 | 0; 0 | 1,438; 1,973 |
| `returning` | | 5,550; 5,259 | 71; 133 | 0; 0 | 1,319; 2,026 |
| `steady` for 25 s, with 240 sites and 40 studies of 400 concurrent trials and different `seconds_per_epoch`; seed 201 | 185 | 62,000; 8,529 | 42; 95 | 0; **3,045** | 4,125; 3,349 |

At full size the links carry a tenth of the rounds that exact ranks need, so they break P4 without any fault. Exact ranks only while rounds are spare were not built: that doubles the bytes, and leaves the gap under load, where rounds are late.
Aligning the deadlines would start them later or end them sooner. Closing the gap needs secrets whose number does not cost bytes, such as a threshold pseudorandom function of the deadline.

## Not done

The commit still waits for the last submission: an earlier one would drop the slow sites from every cohort.

`RoundPlanner._select_planned` batches risky first attempts, partly to save rounds that they no longer need. Without it (`return due.sizes >= groups.minimum_size`), the five workloads released 2.7 to 7% more, with up to 0.11 s less at the median.
The mean exposure rose in four, from 0.02 to 0.06% in `steady`. It needs a check of the cohorts' sizes, and a run on real processes.
