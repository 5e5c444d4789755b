# The simulation harness

**Problem.** `blindtune simulate` must run 240 production site agents on one machine, at 2,000
decisions a second, and measure latency at the sites. That is 480,000 (site, evaluation) events a
second and 71 million in a campaign, so the harness could easily cost more than the product.

All figures are from single runs on a 32-core machine that other jobs held at a load of 25 to 200.
CPU seconds are meaningful; wall times are upper bounds. Options marked *not built* were rejected by
estimate, not by measurement.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| Link shaping | Relay processes, 60 sites each. One FIFO bottleneck per site and direction | `tc netem` needs root. A shaper inside the site process would be charged to the agent's CPU (not built) |
| Cutting one replica off | Replicas bind 127.0.0.2 and advertise 127.0.0.1, where a relay listens. The relay finds a connection's source by the owner of its local port | etcd gives all members one URL for a peer, so a relay per pair is impossible. TLS 1.3 hides the client certificate. SIGSTOP of etcd alone is a different fault |
| Scheduled link and training faults | Pure functions of the scenario and a shared start time | A control pipe to every process, which a restarted site would have to replay (not built) |
| Broadcasts in traces | Stored once by content hash; a site records the hash and the time | A copy per site, as in the ledgers, which take most of the 7.4 GB of disks of that campaign |
| `decided_seconds` | One quantile per log index | A sites x evaluations matrix (not built) |
| `trained_seconds` | The finish time is recorded at the start, so "would have finished" needs no guess unless the training was still queued. The quantile keeps only the latest tenth of the sites | The full matrix: 284 MB at 240 sites, 4 GB at 1,000 sites and a million evaluations |
| Start-up | A fork server with preloaded modules | An interpreter per site (not built) |
| Orphans | Workers exit when the harness's pipe closes. A watchdog in its own session kills the replicas' process groups, which may be stopped | `PR_SET_PDEATHSIG` reaches neither grandchildren nor the fork server's children |

A cut link is a black hole, not a reset: a reset would tell the leader at once what it must find out
by timeouts.

## Measurements

`blindtune simulate scenarios/consortium.toml`, first complete run (295,681 decisions in 446 s, on the
overloaded machine):

| | |
|---|---|
| Site process, with trainer and trace | 16.0 CPU seconds on average, 54 us a decision; 87 MiB resident at most |
| Link processes | 104 CPU seconds for 9.7 GB, 11 ns a byte |
| Traces | 304 MB, about 4 bytes per (site, evaluation) |
| Report | 31 s in one process; 15 s with 8 workers for the traces, at a lower load. Both gave identical `evaluations.csv` |

In a profile of one site at 2,800 decisions a second (12 sites, `py-spy --gil`), the synthetic trainer
had 20% of the samples and the trace about 11%.

1,000 sites in 20 processes connected in about 25 s and completed a 200-trial study. Its latency (13 s)
says little: 50 agents shared each core's time slice.

## Wrong guesses and faults found

- **Packing ids as narrow differences** instead of byte planes of 64-bit differences, to speed up the
  report. On one site's 887,000 values: 22% larger, packing 0.107 s against 0.093 s, unpacking 0.043 s
  against 0.061 s. Not kept.
- **Summing resident sizes** gave 23.6 GiB for the consortium, because the fork server's pages counted
  240 times. Totals now use proportional set sizes.
- **A failover is not over at the next decision that sites receive**: decisions made before the fault
  are still on the link for 300 ms. Only those closed after the fault count.
- **The first quickstart** (300 and 200 trials) ended at regret 0.09 to 0.12, like random search. With 12
  sites the noise floor puts 0.02 on every mean. 600 trials each reach 0.02 to 0.07. A floor of 0.05
  reached 0.005 on `SmoothBowl` at 900 trials, but the first example should keep the safe default.
- The first fault runs found two product faults. A study ended as `budget_exhausted` after an outage with
  1.5% of the budgets spent, and a 50-trial study recommended a diverged trial, because it alone had
  reached the last rung.
- **One socket-table scan per new connection** made the partition relay fall behind. A scan takes 49 ms
  at 1,400 sockets, and an isolated replica reconnects constantly, so on a loaded machine a 1 s isolation
  lasted over 25 s. It showed only as a slow run among random fault schedules. Connections *to* the
  isolated replica now need no scan, and the others share one.

## Random fault schedules

50 runs with 3 to 7 overlapping random faults each (5 to 24 sites; 1, 3 or 5 replicas; dropouts up to
100% for a time). In each, both studies completed, no process crashed, and every released mean was within
7 standard deviations of the objective's mean over its cohort. The last 30 also ran the promise checker,
which found no violation.
