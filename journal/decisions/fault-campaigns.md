# Fault campaigns at 240 sites

The virtual simulator has at most 12 sites and a few rounds in flight. These runs inject the faults
with real processes: 240 sites, 3 replicas, 2 Mbit/s, 600 ms, 40 studies, 14,000 to 16,320
aggregations open, and 5% dropouts except in the `exactly_k` scenarios.

```
uv run blindtune simulate scenarios/faults/NAME.toml --output-directory DIR
uv run python -m benchmarks.fault_recovery scenarios/faults/NAME.toml DIR
```

A run needs about 18 cores. The machine has 32, and other jobs shared them: *load* is the one-minute
load average at the start and the end. That doubled the decision latency even before any fault, so
all times here are pessimistic, and none is an alternating comparison of old and new code.

The *backlog* counts evaluations that were trained over 4 s ago and have no decision at the sites. My
first definition of "cleared", below 160, gave 73 to 117 s: on this machine the backlog was about
5,000 without a fault. It now means "back to the largest value of the 5 s before the fault".

## Every run

No run had a promise violation or a site alarm. Runs 1, 2 and 7 had a fourth rung of 27 epochs, whose
tail took 80 to 140 s, so the fault scenarios now have three. For the same reason I stopped a first
`replica_loss` run during its start-up.

| Run | Scenario | Fixes in it | Load | Result |
|---|---|---|---|---|
| 1 | `exactly_k160` | none | 93, 54 | 160 sites for 35 s: 0 abandoned, 1,400 to 2,000 decisions/s. 159 sites for 35 s: no release, no new trial, 12,493 abandoned. Then all 67,200 trials finished. |
| 2 | `leader_faults` | none | 51, 133 | Kill, pause, isolation: decisions after 2.0, 2.4 and 2.3 s, backlog cleared after 8.1, 8.0 and 8.7 s. 0 abandoned. |
| 3 | `replica_loss` | none | 151, 127 | Majority down for 5 s: decisions after 10.6 s. All replicas killed: after 8.2 s. 47 abandoned, all with a deadline within 11 s of the next election. Wiped and rolled-back replicas and sites rejoined. All 81,600 trials finished. |
| 4 | `exactly_k60` | A | 120, 37 | 60 sites: 0 abandoned, about 2,100 decisions/s. 59 sites: no release, 9,045 abandoned. Then all 65,280 trials finished. |
| 5 | `budget_exhaustion` | A, B | 37, 51 | All 40 studies ended as `budget_exhausted` with a best result. The largest spending was 0.99996 of a budget. 7,322 abandoned from when the budgets ran out. |
| 6 | `near_k_with_dropouts` | A, B | 47, 97 | 172 sites for 45 s: **785 abandoned** of about 62,000, most of them avoidable (D). All trials finished. |
| 7 | `../consortium_k60`, no fault | A to D | 143, 58; 240 between | 0 abandoned, no fallback. **Noise 1.36 times a trusted party's** at the median (limit 1.15), 1.54 at p90. Leakage 24% for an attacker told the true scores, 2% from the releases alone. |
| 8 | `exactly_k160` | A to D, resignation | 58, 73 | 160 sites: **2,596 abandoned**, see below. 159 sites: three elections, no release, 13,482 abandoned. Then all 65,280 trials finished. |
| 9 | The first 70 s of run 7's scenario | as run 8 | 92, 111 | Noise 1.134 times a trusted party's at the median, 1.165 at p90. Leakage 21%, and 19% from the releases alone. |
| 10 | `near_k_with_dropouts` | as run 8 | 111, 56 | 112 abandoned. About 0.2% of 60,000 evaluations are expected to get fewer than 160 reports from 172 sites. Latency p99 11.8 s, against 20.9 s in run 6. |
| 11 | `leader_faults` | as run 8 | 56, 96 | Decisions after **3.3, 3.4** and 2.6 s (target 3 s), backlog cleared after 11.0, 11.3 and 10.8 s. 0 abandoned. **The deposed replica crashed**: its snapshot restored `spent_rho` as a read-only array. It is now copied, and decoded arrays are always read-only, so the restore tests cover it. |
| 12 | `exactly_k160` | as run 8, and 1 s more for late escrows (`7b966ce`) | 41, 130 | 160 sites: 0 abandoned. 159 sites: no release, 7,940 abandoned. Then all 65,280 trials finished. |
| 13 | `../consortium_leader_kill` | `d45d192` | 62 at the end; 230 between | All 200,000 trials in 313 s, 12.3 GiB. Decisions after 2.5 s, 0 abandoned. Noise 1.112 at the median, 1.146 at p90. Leakage 23%. The restarted replica crashed as in run 11, whose fix this commit lacked. |
| 14 | `../consortium_k60`, no fault | `d45d192` | 62, 74 | All 200,000 trials in 246 s. 0 abandoned, no fallback. Noise 1.134 at the median, 1.169 at p90. Leakage 23%. |
| 15 | `../consortium_leader_kill` | `a13b9e4` | 74, 45; 200 between | All 200,000 trials in 285 s, 12.8 GiB. Decisions after 2.1 s, 0 abandoned. The killed replica restarted without an error. |

In run 3 the rolled-back replica had become the leader since its copy, so that was one more failover.
In run 5 the first leader died before any round had committed, and the first decision came 7.4 s later.

## What the runs found

Each fix has a test in `tests/virtual/test_scheduling.py` that fails without it. None was visible to
the promise checker, which excuses an abandonment when a site dropped out of the round, or when
rounds take over 3 s. Reading the rounds in the log found them.

**A. A new leader's pool was too small.** It held two rounds, the first plans took both, and the next
plan waited 2.8 s for an escrow (run 2, at each failover). The pool now grows by one round per plan
interval while evaluations wait for it. In virtual time the gap fell from 1.8 to 0.7 s. Not built:
opening the predecessor's ten rounds at once, whose escrows would queue for 0.6 s ahead of the first
round's acknowledgements.

**B. One retry raised the noise of its whole round.** A round with any retried evaluation had the
survivor floor K. That covered 33% of the releases of run 2 and 44% of run 3. At K = 60 such a floor
means 2.3 times the necessary noise. Now only a second retry or a last attempt has it.

**C. A study with barely K sites aborted everyone's rounds.** Its cohorts could reach no margin, so
they counted as safe and joined the shared round. In run 5 shared rounds with a mean cohort of 180 and a smallest of 160
sites aborted every second or two. Such cohorts now take marginal rounds whenever safe ones are due.

**D. Marginal cohorts of different sizes shared their fate.** In run 6 one round held about 1,000
cohorts of 160 to 163 sites. Any dropout aborts that, which happens two times in three, although a
cohort of 162 alone survives nine times in ten. It aborted nine times in a row, while the rounds for
identical cohorts held one evaluation each. Retries are now divided by cohort size: 785 abandoned
became 112, together with C.

A wrong guess: I expected a site that reconnects or restarts every second to block all plans, since
a pooled round is replaced when a tenth of the sites have joined after it. In virtual time, with
periods of 0.5 to 2 s, nothing was abandoned.

## Not fixed

- **Exactly K sites cannot finish a committed round that lacks one of them.** In run 8 a few sites
  missed the escrow timeout of three rounds, which had 235 to 239 participants and committed just
  before the cut. Those rounds never got K shares, and all 2,596 of their evaluations were abandoned.
  Every other evaluation was released. The guarantees state this limit, but the target was "every rung
  that those K trained in time". The cure is to let sites that are no participants hold shares, confirm
  and reveal, which needs the P1 model checked again. A longer wait for late escrows (run 12) only makes
  such rounds rarer. Since fixed: see journal/decisions/late-plans.md.
- **The noise at K = 60 misses its limit under overload**, and barely meets it otherwise (run 9). In run 7
  sites that were starved of CPU missed the
  submission timeout. That raised the dropout estimate, and the floors' slack from 24 to a median of
  68. Two
  untested suspects: a step's timeouts count from the K-th response, which at K = 60 is the first
  quartile and not the median; and nothing makes a cohort of 90 to 140 wait, as the margin does at K = 160.
- When many sites reconnect over a few seconds, the first pooled rounds lack the late ones and are
  replaced. After the links of runs 1 and 4 returned, rounds in flight finished within 4 s, but new
  ones only after 11 s. Using those first rounds would turn 16,000 evaluations into fallbacks.
- With exactly K sites every release is a fallback, since the roster's groups are split. The restart
  of 24 sites of different groups in run 3 caused 6,300 fallbacks too.
- With dropouts, a cohort of exactly 160 sites passes a round only one time in three, and one that
  then lacks K shares is lost. P4 promises nothing there: fewer than K sites responded.
- A mass disconnection inflates the dropout estimate, and so the noise, for some tens of rounds.
- A study whose budgets are spent ends only at the deadline of its last open evaluation that too few
  sites declined and too few reported: 40 s after the last release in run 5.

## With sealed shares and late plans (`213584c`)

One run each on an otherwise idle machine, seed 501, with the stricter checker. None had a violation or an alarm.

| Scenario | Result |
|---|---|
| `exactly_k160` | 160 sites for 35 s: 0 abandoned, at 2,100 to 2,400 decisions/s. 159 sites: no release, 2,992 abandoned. Then all 65,280 trials finished. |
| `leader_faults` | Decisions after **3.3, 3.5** and 2.8 s (target 3 s), backlog cleared after 7.4, 8.4 and 6.8 s. 0 abandoned. |
| `../consortium_leader_kill` | All 200,000 trials in 189 s, 11.7 GiB. Decisions after **3.6 s**, 0 abandoned. |

The first item under "Not fixed" is now fixed (late-plans.md).

Failover is probably a round trip slower than at its best before (2.0 to 2.6 s). A new leader used to find rounds whose
sites had already revealed. Now it always needs both separate steps, because the submission pads were in the old leader's
memory. Not built: a commit that carries every survivor's signature, so that sites can seal without those pads.

## With the scheduler and the exposure budget

Runs marked *VMs* had the replicas on one 8-core VM and 80 sites on each of three more, which were 70 to 90% busy at peak. The
others ran on the 32-core machine, ahead of other jobs of a lower priority. One run each, while the code changed.

**The scenarios tested less than they claimed.** `exactly_k*` cut the K-th site when nothing was open any more, since no trial starts
while no group is whole. They now cut from full load four times. A kill at a fixed time met no committed round in 3 of 11 cases, so
faults can wait for a message. `rolling_restart` had no whole group online, and started no trial in 370 s.

By a cut site's trace, each first cut met rounds at the escrow, the acknowledgement, the submission and the sealed shares, and the next two met
the confirm and reveal steps.

| Run | Open at the three cuts to K | Abandoned in them | Released with K - 1 | P4 violations after the return from K - 1 |
|---|---|---|---|---|
| K = 60, VMs | 16,200, 16,300, 15,500 | 0 | 0 | **11** (A) |
| K = 160, VMs | 10,800, 16,100, 6,400 | 0 | 0 | **1** (A) |
| K = 60, VMs | 16,200, 15,300, 8,500 | 0 | 0 | **3** (A, C) |
| K = 160 | 15,600, 15,600, 15,100 | 0 | 0 | **155** (B) |
| K = 60, three cuts to K - 1 only | | | 0 | **99** (C, D) |
| K = 160, with A to D fixed | 15,200, 13,900, 12,300 | 0 | 0 | **159** (E) |
| K = 160, with A to E fixed, two cuts to K - 1 only, at 16,300 open | | | 0 | 0 |

Every violation was an evaluation whose deadline fell 6 to 8 s after the sites had returned, where the checker allows 5.6 s.

- **A.** A stalled pool holds one preparation. It lacked the returning sites or served one class of evaluations, and the next rounds came
  2 s later. A join now opens all spare rounds. Opening two was not enough.
- **B.** Three rounds from before the cut were prepared, but lacked a few acknowledgements, so they were stale and withheld. A stale round
  with nine tenths of the sites now serves until its replacement is prepared.
- **C.** With three urgent classes and one prepared round, the other two waited a whole plan interval, although more rounds were prepared
  0.1 s later. They now take the next one.
- **D.** Evaluations with 3.0 s left shared a round with some that had 1.6 s. The first deadline aborted the round before its commit.
- **E.** Evaluations with 3.4 s left counted as expiring, and so came last, behind classes of 3 and 8 evaluations with later deadlines.
  No prepared round was left. Urgent classes now go by deadline. Only the last row has this fix. A whole run of
  `exactly_k60` with it was invalid, because the machine's clock jumped by 15 s and by 130 s.

After a cut to K, almost nothing is released for about 10 s, because evaluations wait for their groups until their reserve starts.

| Scenario | Result, with no violation and no alarm |
|---|---|
| `leader_faults` | 0 abandoned. Decisions after 2.2, **3.3** and 2.3 s. Releases in the next 10 s: 1,245, 766 and 1,294 a second, against 1,225, 922 and 1,286 before the fault. |
| `replica_loss`, VMs | 0 abandoned. Decisions 9.5 s after the majority was killed for 5 s, and 7.1 s after all replicas were. |
| `budget_exhaustion`, VMs | All 40 studies ended as `budget_exhausted` with a result, at 99.5% of a budget at most. 883 abandoned for too few sites. |
| `near_k_with_dropouts`, VMs | 16 abandoned for too few sites. No new trial started while 68 sites of different groups were cut off. |
| `disconnected_leader`, 12 sites | 0 abandoned. Decisions after 5.9 s. |
| `rolling_restart`, 8 sites | 0 abandoned. |

Open: on one overloaded core, sites can miss only the leader's pings, because its connections also carry the rounds. It then resigns without need.
