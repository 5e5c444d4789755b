# Dead and stalled connections

## Problem

The [independent check](independent-promise-check.md) saw two slow failovers on separate machines: 17.3 s after all
replicas lost power, and 15.2 s when a follower was elected just after its partition healed. The simulator cannot show
either, because its relays end TCP at each hop. `benchmarks/network_failover` runs 12 sites and 3 replicas in network
namespaces, and drops their IP packets silently. It routes through TUN devices, since the kernel had no `netem`.

## Causes

- **Power loss.** A site learns that a host has restarted only by sending to it. It pinged the followers only when the
  leader sent something, so nothing touched those connections until the keepalive after 20 s.
- **Healed partition.** TCP doubles its retransmission interval. At a 250 ms timeout it retries after 16 s and next after
  32 s. The new leader's first message also reset the site's keepalive, while the site's answer waited behind its ping.
  The stall depends on the phase: partitions of 15 s and 30 s at 50 ms, and of 27 s and 28.5 s at 2 ms, did not show it.
- **Reconnection backoff.** Only a connection that had carried a message reset it, which a follower's never does. An
  attempt that had timed out after 5 s was also followed by up to 3 s without a SYN.

## Changes

| Change | For |
|---|---|
| Ping every silent connection each 2 s, during traffic and for 10 s after it | Restarted hosts |
| `TCP_USER_TIMEOUT` of 8 s at the site | Retransmission backoff, on the leader's connection too |
| A follower must answer a ping within 8 s | The same behind a proxy, which acknowledges everything. The leader's pong can queue behind a long message, so it has no such limit. |
| Reset the backoff after any attempt that lasted over 3 s | Reconnecting as soon as a link heals |

A site without traffic sends only its keepalives, as before. `TCP_RTO_MAX_MS` would bound the backoff directly, but
needs Linux 6.15.

## Results

Seconds from the fault's last action to the first decision of the last leader, on five cores of a busy machine. The old
code and `d3ecd14` ran side by side. The final code, which lacks the linear timeouts below, ran afterwards.

| Fault | Round trip | Before | `d3ecd14` | Final |
|---|---|---|---|---|
| `power_loss` for 3 s | 50 ms | 6.2, 13.5, 13.6 | 6.8, 5.2, 5.9 | 5.3, 5.9, 5.6 |
| `healed_followers` after 30 s | 2 ms | 28.9, 16.1, 16.7 | 4.2, 4.7, 4.3 | 4.6, 2.6, 4.4 |
| `healed_followers` after 19 s | 50 ms | 18.7, 29.3, 15.4 | 4.5, 4.6, 4.5 | 4.9, 4.7, 4.6 |
| `power_loss` for 3 s | 600 ms | 22.4 | 10.2 | 8.0 |
| `healed_followers` after 19 s | 600 ms | over 30 | 7.0 | 7.8 |
| `site_partition` for 19 s | 50 ms | 1.2 | 2.4 | |

Up to 50 ms, decisions now follow the election within 0.4 s. What remains is the start of the replicas, or the 4 s until a
leader that is cut off resigns. The old code was fast in one power loss, probably because the previous leader was elected
again. Two cases remain slow by construction, and were not measured: a replica that is still cut off can be elected and
holds its term for 8 s, and a site without traffic finds a dead connection only by its keepalive.

## Single changes

These ran under more load, which slowed the replicas' start.

| Variant | `power_loss` | `healed_followers` | Verdict |
|---|---|---|---|
| Only a ping on every new connection | 7.3, 6.9, 9.9, each within 0.4 s of the election | | Enough here, but it needs a site that has something to send |
| Only `TCP_USER_TIMEOUT`, at both ends | 16.8, 17.0 | 4.9, 5.3 | Fixes only the partition |
| `d3ecd14`, with `TCP_USER_TIMEOUT` at the replica too | | 6.5 | No gain. The replica's reset is lost in the partition, and only the site can reconnect. |

The pong timeout and the backoff's reset were not measured alone. `tests/site` covers each without root.

## Lossy links

At 600 ms with 5% of the packets lost each way, 36 connections were watched for 450 to 480 s per run. I expected spurious
reconnections, and added `TCP_THIN_LINEAR_TIMEOUTS` at both ends for more attempts within the 8 s. There were none without
it either, and the worst run had it, so it was removed.

| | Reconnections | Longest time without a decision | Updates a minute |
|---|---|---|---|
| Before | 0, 0 | 6.5, 6.3 | 42, 51 |
| `d3ecd14` | 0, 0, 0 | 12.2, 7.7, 6.3 | 45, 46, 46 |
| Without linear timeouts | 0, 0, 0 | 5.0, 6.5, 7.0 | 59, 49, 44 |

## A killed leader

At 600 ms, the election takes 0.8 s and the committed rounds finish 1 to 2 s later. A killed process closes its archive
port at once, so `experiments/early_election` waits 0.3 s instead of 0.9 s in that case.

| | Elected after | Longest time without a decision |
|---|---|---|
| Product | 0.81, 0.90, 0.78, 0.79, 0.78, 0.85 | 2.0 to 2.6 |
| Early election | 0.20, 0.53, 0.64, 0.84, 0.49, 0.92 | 2.5 to 2.6 |

It gains 0.2 s on average and nothing in the worst run, probably because etcd's own election takes as long when its
leader dies too. It does nothing for a pause, a partition or a power loss. Not adopted. The longest gap comes later: after the
committed rounds, a new leader needs an escrow and a whole round, 6.5 round trips from its election. Shortening that means
handing escrowed rounds over through the log, which is not cheap.
