# Sites over real TCP

## Problem

The link shaper ends TCP at each hop. With real 600 ms round trips, CUBIC lost 28% of the rate, 2% packet loss left 60
releases a second, and a 4 s outage abandoned thousands of evaluations.

## The benchmark

`benchmarks.real_tcp` runs any scenario in one network namespace, with the simulation's faults and checker. Each site dials an
address of its own. A router on a TUN device delays the packet and swaps its addresses, which needs no new checksum. Each link has
a drop-tail queue of 300 ms, and its route defaults to CUBIC.

It replaces `benchmarks.network_failover`, which had one namespace per host, 12 sites on one unlimited link, and no checker. The
replicas now share a namespace, so a one-way cut affects only the sites' packets, and a power-off is silent only to the sites.

## Socket options

Measured on plain sockets through that router: 16 links of 2 Mbit/s and 600 ms, and a message every 0.72 s in each direction. Figures
are a message's delay in seconds, from one run each. The floor is 0.55 s for 60 kB, and 0.72 s for 100 kB.

| Case | Variant | Delay | Verdict |
|---|---|---|---|
| 2% loss, 60 kB; p50, p95 | CUBIC | Over 12, and half undelivered | |
| | BBR | 1.19, 2.10 | **Adopted** |
| | and `TCP_NOTSENT_LOWAT` of 16 kB | 1.15, 2.16 | No gain |
| | and a 1 MB receive buffer | 1.21, 2.27 | No gain |
| | and a small frame every 0.1 s | 1.11, 2.04 | Too little |
| The first 3 s after 50 s of pings, 100 kB; p50, p95 | BBR | 1.42, 1.79 | |
| | after one frame of 60 kB | 0.72, 1.04 | |
| | after one frame of 100 kB | 0.72, 0.73 | **Adopted** for round trips from 100 ms |
| | CUBIC, after 200 kB | 1.92, 3.16 | It forgets while idle |
| A 4 s outage, after which nothing new is sent, 100 kB; maximum | BBR | 18.7 | |
| | `TCP_RTO_MAX_MS` of 2 s | 13.8 | |
| | a small frame every 0.72 s | 13.0 | |
| | both | 9.9 | **Adopted** |

With 2% loss, most messages of a round lose a packet and take one more round trip. No option changes that. Slow start after idle
has no socket option, and BBR does not use it.

A follower's connection carries only pings, so a new leader began in slow start. Hence the warm-up frame, once per connection.

My first outage experiment kept sending, and showed no gain from any option, `TCP_THIN_LINEAR_TIMEOUTS` included. The scheduler stops
sending to silent sites, which exposed the real stall. The first acknowledgement after the outage gives a round-trip sample of 5 s, and
`ss` showed the retransmission timeout jump from 1.1 to 6.9 s. Without later packets, the lost ones wait for that timer. In a campaign, 37 of
60 sites then lost their connection to the leader, at the time of the 8 s `TCP_USER_TIMEOUT`. That is 12 s now. `TCP_RTO_MAX_MS` needs Linux 6.15; the
repeated pings work everywhere. A limit of 1 s was worse than none under continuous load (p50 10.0 against 8.9 s).

## BBR's round-trip probe

Every 10 s, BBR's PROBE_RTT state limits a connection to 4 packets for over a round trip. In `consortium.toml` on one machine, `ss` found 5.6% of the
busy sockets in that state, with 19 kB unsent on average. The others had 0.8 kB, and nothing was retransmitted. A round waits for nearly all of its 480 sockets, so each
of its phases met a probe. Another 94% of the samples were in STARTUP: these connections never fill their links, and so have no queue for the probe to drain.

Selecting another algorithm and then BBR again resets the probe's timer, and keeps the congestion window. Both ends now do that every 8 s, but only in STARTUP. A connection that fills its link
leaves STARTUP after three round trips, and is then left to BBR. In the same campaign, none of 2,778 samples was in PROBE_RTT.

Plain sockets as above, but with each period's bytes in three messages. Figures are the mean and p95 of a message's delay in seconds, from one run of 50 s each, on busy cores.

| Bytes per period | BBR | Restarted in STARTUP: **adopted** | Also keeping the pacing rate | Not restarted in loss recovery |
|---|---|---|---|---|
| 50 kB per 0.72 s | 0.43, 0.96 | 0.37, 0.45 | 0.37, 0.45 | |
| 100 kB | 0.68, 1.72 | 0.46, 0.59 | 0.46, 0.59 | |
| 140 kB | 2.81, 5.11 | 1.20, 1.99 | 0.78, 1.79 | |
| 200 kB, which overloads the link | 9.95, 13.8 | 8.92, 12.9 | 8.75, 12.7 | |
| 250 kB per 3.2 s | 1.09, 2.13 | 0.96, 2.42 | 1.11, 2.18 | |
| 60 kB, 2% loss | 0.81, 1.52 | 0.74, 1.21 | 0.72, 1.20 | 0.81, 1.61 |
| 50 kB, one 4 s outage | 2.21, 9.76 | 1.44, 6.50 | | 1.63, 6.94 |

Two guesses were wrong: that the higher pacing rate after a restart would overflow the queue, which shows only at 140 kB, and that a restart during loss recovery would
lose the window. Fairness towards other traffic on a site's link was not measured.

## Campaigns

`scenarios/consortium.toml` on separate virtual machines with 8 cores per replica, through the same routers. One run each, while the scheduler was
still changing, so only the first three rows ran the same code.

| Case | Abandoned | Releases a second |
|---|---|---|
| The shaper, from 10 to 70 s | 0 | 2,060 |
| Real TCP, 12% less | 0 | 1,820 |
| One core per replica | 0 | 1,180 |
| 2% loss | 0 | 740 |
| A 4 s outage, before the changes for outages | 11 | |
| The same, after them | 0 | |
| The leader is powered off | 0 | |
| The sites' packets to the leader are lost; it resigns after 4.1 s | 0 | |
| All disks stall for 300 of every 400 ms | 0 | |

## Repeated runs of 0.3.0

Separate virtual machines with 8 cores each: three for the replicas, and 4 for the sites (10 or 11 for capacity and 1,000 sites). Their speeds can differ by a factor of 2.
Every run ended at a time limit. Unless stated otherwise, nothing was abandoned, and the checker found no violation.

### Rates

Releases a second from 10 to 60 s. Capacity is `capacity.toml` on the shaper, with `concurrent_trials = 800` and `trial_count = 10000`.

| Case | `13c03f7` | `b809ae7` | Seeds, in order | Goal |
|---|---|---|---|---|
| `consortium.toml` on the shaper | 1,900 | 2,178, 1,962, 2,046 | 7111 to 7114 | |
| Over real TCP | 1,623 | 1,867, 1,712, 1,735 | The same | Within 10%: **missed**, 13 to 15% less |
| With 2% loss | | 770, 840, 747, 977 | 7141 to 7144 | 500: met |
| Capacity | 4,674 | 4,769, 4,892, 4,658 | 7121 to 7124 | 5,000: **missed** |
| Capacity, from 20 s | 5,202 | 5,238, 5,244, 4,968 | The same | Met in two of three |

At `13c03f7`, the window's initial allowance ended with the first release, which held 2 or 3 evaluations. Offers then stopped until large rounds had ended. `b809ae7` shrinks the
allowance gradually, and allows each round 0.5 s more. The two changes were not measured separately. Capacity still needs 20 s to reach its peak.

Over real TCP all 16,000 evaluations are open too, but the median release latency is 3.5 s instead of 2.7 s.

After the kill of a follower that ran searches, no study went longer than 1.2, 2.3 and 1.9 s without opening an evaluation (`b809ae7`, the shaper). Before the kill, that
figure was 1.1 to 2.2 s.

### 1,000 sites

One run of `thousand_sites.toml` on the shaper (`13c03f7`, seed 7131), with the leader killed at 280 s and 80,000 evaluations open.

| Figure | Result | Goal |
|---|---|---|
| Release latency before the kill; p50, p99 | 4.9 s, 33 s | 8 s at p99: **missed** |
| Over the whole run | 5.0 s, 89 s | **Missed** |
| The leader's thread, in its busiest 10 s | 50%; 58% for the new leader | 60% |
| From the kill to a release in the log; at the sites | 3.4 s; 4.7 s | 6 s, met only because a round was already committed |
| To the release of a new plan | 10.2 s | |

Rounds were regular: one every 3.25 s, each about 2.6 s long. The tail consists mostly of one-epoch evaluations that are about 200 s old. The likely cause, not confirmed by an experiment, is
the wait of half a training time for stragglers that then miss the cohort. A new leader starts that wait again, and p99 was 148 s between 320 and 340 s.

### Faults

`consortium.toml` over real TCP with default deadlines, and `trial_count = 15000` to keep the load full. A run has up to six faults, at least 22 s apart. Leader faults last 15 s. The five long runs
are seeds 7101 (`13c03f7`), 7103 (`b809ae7`), 7104 and 7105 (`b6ad8fb`), and 7106 (`69b5fe5`). No fault of this table abandoned anything. Times are from the log.

| Fault | Count | Seconds to the next release | To the release of a new plan |
|---|---|---|---|
| The leader is killed | 5 | 2.1 to 2.8 | 5.8 to 7.4 |
| Paused | 5 | 2.1 to 3.2 | 5.7 to 8.0 |
| Powered off: killed, with its packets dropped; unsynced writes survive | 5 | 2.0 to 3.0 | 5.7 to 7.7 |
| It receives no packets | 1 | 2.8 | 6.7 |
| It receives none from the sites | 1 | 3.8 | 7.5 |
| A 4 s outage of all sites, three of them at `7f42aa6` | 8 | 6.4 to 7.1 | 9.2 to 10.1 |
| All disks stall for 300 of every 400 ms | 5 | Gaps of up to 2.5 | |

### The sites receive nothing from the leader

This cut violated P4. The sites keep sending reports, and the gateway took any frame as proof that a site was reachable. The leader's firewall and the network can each drop the packets,
and TCP shows the two differently. With the firewall, a socket had no retransmission and no unacknowledged segment, only a growing count of unsent bytes.

| Commit | What marks a link as one-way | Dropped by | Seeds | Seconds until the leader resigns | Abandoned |
|---|---|---|---|---|---|
| `b809ae7` | Nothing | Firewall | 7102, 7151 | Never; 11.9 | 1,628; 3,814 |
| `b6ad8fb` | `tcpi_retransmits` | Firewall | 7104, 7105 | 11.9; 10.7 | 1; 0 |
| `69b5fe5` | The same | Network | 7106, 7152 | 8.9; 10.4 | 0; 14 |
| `7f42aa6` | Also unsent bytes with nothing in flight | Firewall | 7153 to 7155 | 3.9; 4.0; 4.2 | 0 |
| `1db7a1e` | `tcpi_bytes_acked` stops advancing: **adopted** | Network | 7161, 7162 | 4.5; 4.2 | 0 |
| | | Firewall | 7161 | 4.5 | 0 |

`tcpi_retransmits` probably rises late because new data restarts the tail loss probe's timer. The drop in the network was emulated by rewriting the packets' destination port.

Two runs have only the coordinator's own count, and no checked report. The traces of seed 7102 were lost to a full disk. Seed 7161, which also had a 4 s outage, was stopped early, and its last count is
from 17 s after its second cut began. The rates, 2% loss and the other faults were not repeated at `1db7a1e`.

## Repeated runs of `21ca943`

Virtual machines with 8 cores each: three for the replicas, and for the sites 4, or 7 for capacity and 9 for 1,000 sites. One more submitted the studies and ran the checker on the merged
traces and ledgers. Their speeds can differ by a factor of 2, and their traffic passes through tunnels that use their cores. Every run ended at a time limit. **No run abandoned an evaluation or
violated a promise.** Rows of `677371e` are from before the last changes to admission and to the handling of reports.

### Rates

Releases a second from 10 s to the limit, which is 60 s for capacity and otherwise 45 s.

| Case | Runs | Seeds | Goal |
|---|---|---|---|
| `consortium.toml` on the shaper | 1,880, 1,857, 1,921 | 7241 to 7243 | |
| Over real TCP, alternating with those | **140**, 1,910, 1,963 (patched) | The same | Within 10%: met in two of three |
| The first seed again, patched | 1,915 | 7241 | Met |
| With 2% loss, patched | 417 | 7251 | 500: **missed** |
| One core per replica, real TCP, patched | 1,453 | 7261 | |
| Capacity | 4,996, 4,892, 5,570 | 7222 to 7224 | 5,000: met in one of three |
| Capacity, from 20 s | 5,082, 5,057, 5,581 | The same | Met |
| Capacity at `677371e`, 50 s, 9 machines for the sites | 4,572; 4,913 from 20 s | 7221 | |

**Two of five unpatched starts over real TCP collapsed** to about 100 releases a second: seed 7241, and seed 7214 below until its first fault. The window of offers starts at its minimum
of 64, beside an initial batch of 2,000. If TCP's slow start makes that batch late, the window keeps the smaller of its old and its measured size. In the log, about 180 deadlines ran at a time, while rounds took
only 1.5 s. *Patched* runs let the first congestion set the size from the batch alone. `efce051` does so for every congestion, and drops the limit on later growth; it was not run on these machines. None of those four collapsed, but whether their first batches were late was not recorded.

With 2% loss, a round of any size took about 3.5 s, and the window of plans allows about 3.75 s. Open evaluations fell from 11,000 to 4,000. That is the likely cause of the fall from the 747 to 977 of
`b809ae7`, but this run was shorter, and one machine of sites waited for its host 43% of the time. On plain sockets, restarting BBR shortened the delays under loss.

At capacity the leader's thread was 62 to 69% busy in its busiest 10 s. Of 70% at `677371e`, the sites' reports took 19, logging events 10, planning 9 and listing the studies 5. The gateway and the
requests for advice took about 7 together, so neither was changed.

### 1,000 sites

`thousand_sites.toml` on the shaper. The leader is killed with about 79,000 evaluations open: at 160 of 185 s, or for `677371e` at 230 of 255 s. A first rung's deadline is 735 s, so none could
expire in these runs. The tail of the latency also grows with a run's length.

| Figure | `677371e`, seed 7231 | `21ca943`, seeds 7232 to 7234 | Goal |
|---|---|---|---|
| Release latency before the kill, p50, s | 5.7 | 5.8, 6.0, 5.3 | |
| p99 | 12.3 | 10.8, 10.9, 10.5 | 8: **missed** |
| p99 of the whole run | 30.9 | 15.2, 16.6, 15.6 | **Missed** |
| The first leader's thread, busiest 10 s, % | 46 | 53, 58, 44 | 60: met |
| The second leader's | 73 | 73, 70, 66 | **Missed** |
| From the kill to the next release in the log, s | 15.1 | 12.6, 12.3, 14.1 | 6: **missed** |
| Studies that the checker found stalled | 170 | 182, 185, 152 | |
| Deadlines that started late | 43,604 | 2,219, 2,351, 1,554 | |

A plan leaves every 3.2 s, a round takes about 3 s, and sites batch their reports for 1 s. With the links, that alone is nearly 8 s.

No kill found a committed round. With seed 7232, the election ended after 0.6 s. The sites had `Lead` at 1.6 s and `Sync` at 3.6 s. The leader then applied their repeated reports, and
began to plan at 6.8 s. The plan reached the sites at 8.7 s. In the run of `677371e`, those reports held 34,000 ids per site, and cost the leader 3.9 s.

### Faults

`consortium.toml` over real TCP with default deadlines and `trial_count = 15000`. Each run has all seven faults, 20 s apart and in another order, in 160 s (165 s for `677371e`). Leader faults last 15 s.
A power-off now also drops the unsynced writes, by shutting down the replica's file system. Figures are the seconds from the fault to the release of a new plan.

| Fault | `677371e`, seed 7211 | `21ca943`, seeds 7212 to 7214 |
|---|---|---|
| The leader is killed | 5.1 | 7.3, 4.7, 7.5 |
| Paused | 6.5 | 8.9, 6.3, 7.1 |
| Powered off | 6.5 | 4.8, 5.7, 5.5 |
| It receives nothing from the sites | 6.9 | 7.6, 8.5, 7.1 |
| The sites receive nothing from it; with seed 7213 its own firewall drops the packets | 12.3 | 8.9, 10.1, 11.7 |
| A 4 s outage of all sites | 10.2 | 8.6, 10.1, 9.2 |
| All disks stall for 300 of every 400 ms, for 19 s | 2.7 | 2.5, 2.9, 3.4 |

Of the 21 faults of `21ca943`, 16 met about 12,000 to 16,000 open evaluations. The pause of seed 7214 came during its collapsed start, with about 1,000 open, and its outage met 9,600.
The three that came 20 s after an outage met 4,000 to 10,000: admission recovers slowly from one. The checker found 4, 40 and 40 studies stalled.
