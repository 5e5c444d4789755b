# Redundant connections on lossy links

## Problem

With 2% loss on [real TCP](real-tcp.md), a campaign released 760 evaluations a second instead of 1,900. One lost packet holds back its whole stream for a round trip. A busy downlink carries about 50 packets a second, so it is blocked half the time, and a round waits for nearly every site.
There were two effects. A round took about 3 s instead of 2 s. And admission took the barriers' retransmissions for a queue, so it kept about 10,000 of 16,000 evaluations open.

## Options

| Option | Verdict |
|---|---|
| QUIC (aioquic) | 19 to 30 kB/s under loss in the prototype, and hospitals' proxies pass no UDP |
| Copy the whole stream, or stripe it with parity | Not built. A copy at 50 packets a second is blocked as often, and stripes need a dozen connections |
| Move the round messages to connections of their own | Not built. Barriers rely on one ordered stream |
| A longer limit for rounds in the window of plans | [Tried earlier](../bugs/rounds/stalled-studies.md). It cannot tell loss from a queue |
| **Copy four messages onto two more connections, and discount one round trip in admission** | Neither part gains by itself |

## Design

1. The main connection still carries every message in order, so barriers, handshakes and recovery are unchanged. A copy can only arrive earlier.
2. `Plan`, the sealed `Commit`, `Submit` and `SealedShares` are copied. The leader already kept only a site's first response.
3. A site answers a copy only if it is synchronized, and the copy needs nothing that it may have overtaken: a plan's evaluations are open, and no lower round can still get a plan. It then drops the original. The core checks a copy like any request, so P0 and P1 are not involved.
4. The site decides from Linux's `tcp_info`, once a second. It opens the connections after loss in 3 of 10 samples, if the round trip is at least 100 ms and the mean queueing delay is below 6.5% of it. It closes them after 30 s without that loss, or for 60 s once the delay exceeds [25%](../bugs/rounds/copies-pause-themselves.md).
5. While more sites have such connections than a quorum can spare, admission, the interval of rounds and the pool treat one round trip of a barrier's delay as no congestion. Timeouts still include it.

The figures below predate the [order of steps](release-path.md#plans-ahead-of-offers) and the lower CPU time of the leader, and were not measured again.

A clean link opens no connection, and costs one `getsockopt` a second. Behind a proxy, the site sees only the loss up to the proxy. Neither simulator in virtual time has loss, so no seed covers copies.

## Measurements

`benchmarks.real_tcp` with `consortium.toml` at 2% loss, 240 sites on one machine of 32 cores, 61 s, alternating:

| | 0.4.0 | With packed shares and copies |
|---|---|---|
| Releases a second, whole run | 630, 709, 423 | 1,281, 831\*, 971 |
| In the last 20 s | 770, 875, 465 | 1,480, 950\*, 1,200 |
| Latency at p99, s | 13.6, 14.2, 16.8 | 12.3, 13.3\*, 14.9 |

\* The host was heavily contended. **The goal of 1,500 is missed.** All processes together used 34% more CPU time. Nothing was abandoned, and each site opened its connections once.

Single changes ran with 24 sites at the same load per link, the random sampler and one replica, on 3 or 4 cores of a busy machine. Figures are releases a second from 10 to 61 s.
They are noisy: two runs of a clean link, in which no connection opened, gave 1,478 and 1,214, and an earlier one 1,751.

| Link | Neither | Copies only | Discount only | Both |
|---|---|---|---|---|
| 2% loss | 1,235, 1,065, 1,260, 754†, 792, 804 | 527, 1,288, 962, 561† | 724, 866 | 1,424, 1,382, 909†, 1,317, 1,446 |
| 2% in bursts of 5 packets | 1,055, 667 | | | 816, 633 |
| 0.4 Mbit/s, which the load fills | 626 | | | 506, with no connection opened |
| The same with 2% loss | 358 | | | 406 |

† With other work on its cores. With copies, a round took about 2 s, as on a clean link. A site's traffic doubles.

**Bursty loss shows no gain.** Losses are then five times rarer, so sites open the connections later. The measured queue was also near both limits, so some sites paused or never started. With the first detector below, one run gave 1,416.

## More spare rounds

Later, 2% loss allowed 1,240 to 1,320 releases a second, against a goal of 1,600. Preparations are not copied, so their duration varies by seconds, and the pool of prepared rounds ran empty.
Plans then waited, or took a round that lacked sites and had few evaluations. **While item 5 of the design applies, the pool now has three times as many spare rounds.** A clean link is unaffected, and so is the limit under congestion.

| 24 sites, alternating | Releases a second from 20 to 60 s | Plans that emptied the pool, of about 78 | Plans that lacked a site |
|---|---|---|---|
| Before | 1,608, 1,683, 1,757 | 19, 13, 19 | 8, 3, 12 |
| **More spare rounds** | 1,657, 1,796, 1,774 | 0, 0, 3 | 0, 0, 0 |
| That, and [copies of `Ready`, `Escrow` and `Acknowledge`](../../experiments/copied_preparations.patch) | 1,748, 1,646, 1,730 | 0, 0, 0 | 0, 0, 0 |

| 240 sites, one pair on a new seed | Releases a second from 20 s | Latency at p50 and p99, s | Wait for a plan at p99, s | CPU seconds |
|---|---|---|---|---|
| Before | 1,451 | 5.0, 12.0 | 9.7 | 1,378 |
| More spare rounds | 1,559 | 4.3, 7.2 | 4.4 | 1,396 |

The gain in latency exceeds the noise, and that in the rate does not: the host took 8.5% and 5.1% of the time in the two runs. **That run misses the goal.**
The further copies gained nothing, cost 9% more bytes, and could deliver an outdated `Ready`.

## Wrong guesses

- **Congestion shows as a standing queue**, as in CoDel. A slow link drains between bursts, so the first detector opened copies on 0.4 Mbit/s. The rate fell from 626 to 344, and with loss 26 evaluations were abandoned against P4.
  The mean queueing delay separates the cases, but narrowly: 43 ms at 2 Mbit/s with copies, and 64 to 96 ms at 0.4 Mbit/s without. An estimate of the link's rate would be better, but BBR's is limited by the application.
- **Faster rounds would lift the window.** The limit was the capacity for offers, which barriers measure on the main connection.
