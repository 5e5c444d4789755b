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

BBR has a cost: about a fifth of the 100 kB messages take 1.6 to 2.2 s instead of 0.72, which matches its pause to probe the round trip every
10 s. Restarting the algorithm periodically might avoid that, but would defeat congestion control, so I did not try it.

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
