# Campaign benchmarks

The question: how close do whole campaigns come to the targets for capacity, latency, uneven traffic
and cost, and how do they compare with the [baseline](baseline.md), commit `f54e3e9`?

## The reference campaign

Other entries use this name for a harder variant of `scenarios/consortium.toml`. Its 40 studies have 5,000 trials each, with 300 to 1,000
open, epochs of 0.25 to 0.9 s and `deadline_base_seconds = 10`. Twelve of them have objectives whose slow sites differ. Twelve sites have
links of 1.4 Mbit/s and 750 ms. The leader is paused at 55 s for 9 s, 30 sites are cut at 80 s for 20 s, and the leader is killed at 102 s for 15 s.

## Method

A fresh virtual machine for each section, running nothing else: 32 virtual AMD EPYC cores, 125 GiB,
Python 3.11.7, etcd 3.4.23. Sites, replicas and link shapers all share it. Links have 2 Mbit/s and a
600 ms round trip, and 5% of the sites drop out. No warm-up, three repeats, a new seed for each.
Where two commits are compared they alternate, with the same seeds, scenario file and
`benchmarks/campaign.py`, each with its own interpreter. Every run is listed.

- *Sustained* is the median rate of the 10 s windows whose mean open count is at least 90% of the
  largest window's. The count of those windows, their mean open count and their p99 follow it.
- CPU seconds include start-up, so a site's fraction of a core is an upper bound. *Leader* is the
  busiest replica process; *workers* and *etcd* are sums over the three replicas.
- *Target* is the median time to a regret of 0.02, then the number of studies that reached it.
- The baseline has no independent promise check, so its `violations 0` says less.
- The line `ms p50/p90/p99` gives the median site's time from the previous message of a round.
  `Commit`, `RevealRequest` and `End` each contain one round trip.

## Latency: `f54e3e9` and `c23c3f6`

    python -m benchmarks.campaign scenarios/benchmarks/latency.toml --seed 101 --hops

| Median (range) | `f54e3e9` | `c23c3f6` |
|---|---|---|
| Sustained decisions/s | 1,088 (1,038-1,175) | 1,092 (980-1,170) |
| Latency p50, s | 5.15 (5.15-5.35) | 4.93 (4.89-5.05) |
| Latency p99, s | 6.84 (6.45-7.09) | 6.39 (6.20-6.64) |
| Duration, s | 88.6 (87.1-96.4) | 74.8 (73.8-78.7) |
| Time to target, s | 74.6 (73.1-76.0) | 30.4 (28.1-34.8) |
| Bytes per decision | 162 (157-169) | 142 (140-147) |

**The target, a p99 of 4 s at 1,500 decisions a second, is missed.** The load is a closed loop, so
7,200 open trials give 1,500 decisions a second only if a decision is faster. Throughput did not
change, and the p99 ranges overlap. Each of a round's three round trips takes 0.9 to 1.2 s instead
of 0.6 s. The processes keep about 20 of the 32 cores busy on average; how much of the excess is
contention between simulated sites was not measured.

```text
f54e3e9 == latency seed 101: 96.4 s, exit 0
decisions/s: sustained 1088 (5 windows, 6988 open, p99 7.12), average 738; peak open 7200; every 10 s: 538 1096 1029 1121 1060 1088 944 192 39 8
latency p50 5.35 p99 7.092, worst study 7.745 chest-34; decisions 71157, abandoned 0, fallback 0, violations 0, failover []
169 B/decision; site 6.0% 83 MiB; CPU s: leader 88, workers 180, etcd 33, all 1717; memory 21.8 GiB
target 74.6 s, 40/40; regret median 0.0082, geometric 0.0079; pilot []
c23c3f6 == latency seed 101: 78.7 s, exit 0
decisions/s: sustained 1170 (5 windows, 6943 open, p99 6.29), average 904; peak open 7200; every 10 s: 605 1195 1122 1170 1003 1251 714 53
latency p50 4.894 p99 6.195, worst study 6.626 chest-20; decisions 71134, abandoned 0, fallback 0, violations 0, failover []
147 B/decision; site 7.1% 82 MiB; CPU s: leader 60, workers 174, etcd 29, all 1616; memory 8.4 GiB
target 28.1 s, 40/40; regret median 0.0016, geometric 0.0015; pilot []
ms p50/p90/p99 in 174 of 183 rounds, to: Submit 57/124/232, Commit 1206/1508/1687, Confirm 17/93/320, RevealRequest 1014/1340/1501, Reveal 36/88/128, End 903/1084/1302, next Plan 472/641/904
f54e3e9 == latency seed 102: 87.1 s, exit 0
decisions/s: sustained 1038 (5 windows, 6876 open, p99 6.55), average 817; peak open 7200; every 10 s: 687 1022 1174 928 1340 1038 823 87 16
latency p50 5.149 p99 6.45, worst study 6.686 chest-20; decisions 71157, abandoned 0, fallback 7, violations 0, failover []
157 B/decision; site 6.0% 83 MiB; CPU s: leader 77, workers 164, etcd 29, all 1505; memory 21.8 GiB
target 76.0 s, 27/40; regret median 0.0156, geometric 0.0162; pilot []
c23c3f6 == latency seed 102: 74.8 s, exit 0
decisions/s: sustained 980 (5 windows, 6876 open, p99 6.43), average 951; peak open 7200; every 10 s: 604 1291 908 914 1289 980 1067 58
latency p50 5.051 p99 6.39, worst study 6.473 chest-38; decisions 71119, abandoned 0, fallback 0, violations 0, failover []
140 B/decision; site 6.8% 83 MiB; CPU s: leader 55, workers 162, etcd 28, all 1482; memory 8.5 GiB
target 34.8 s, 40/40; regret median 0.0049, geometric 0.0048; pilot []
ms p50/p90/p99 in 163 of 171 rounds, to: Submit 60/136/235, Commit 1182/1551/1810, Confirm 19/105/288, RevealRequest 1128/1420/1650, Reveal 36/99/153, End 952/1156/1292, next Plan 477/662/833
f54e3e9 == latency seed 103: 88.6 s, exit 0
decisions/s: sustained 1175 (5 windows, 6975 open, p99 6.85), average 803; peak open 7200; every 10 s: 633 1161 1215 946 1175 1277 595 91 24
latency p50 5.146 p99 6.844, worst study 6.896 chest-29; decisions 71160, abandoned 0, fallback 0, violations 0, failover []
162 B/decision; site 5.9% 84 MiB; CPU s: leader 76, workers 164, etcd 29, all 1511; memory 21.9 GiB
target 73.1 s, 37/40; regret median 0.0127, geometric 0.0118; pilot []
c23c3f6 == latency seed 103: 73.8 s, exit 0
decisions/s: sustained 1092 (5 windows, 6952 open, p99 6.74), average 964; peak open 7200; every 10 s: 574 1092 1038 1073 1375 1266 679 18
latency p50 4.928 p99 6.641, worst study 7.011 chest-22; decisions 71146, abandoned 0, fallback 20, violations 0, failover []
142 B/decision; site 7.1% 82 MiB; CPU s: leader 55, workers 162, etcd 26, all 1499; memory 8.3 GiB
target 30.4 s, 40/40; regret median 0.0016, geometric 0.0017; pilot []
ms p50/p90/p99 in 160 of 177 rounds, to: Submit 60/152/375, Commit 1135/1538/1787, Confirm 16/87/362, RevealRequest 1071/1342/1522, Reveal 32/91/119, End 895/1105/1345, next Plan 471/659/989
```

## Capacity, light load, uneven traffic and 20 sites: `18613e4`

There was no time to run the baseline on these four.

    python -m benchmarks.campaign scenarios/benchmarks/capacity.toml --seed 201 --hops --replica-cores 8
    python -m benchmarks.campaign scenarios/benchmarks/{light_load,uneven,twenty_sites}.toml --seed 201 --hops

`--replica-cores 8` confines all three replicas, with their etcd members and workers, to the same 8
cores, which the sites may use too. That is stricter than 8 cores for the leader.

| Figure | Target | Median (range) | Met |
|---|---|---|---|
| Capacity, sustained decisions/s | 2,000 | 2,138 (2,028-2,203) | yes |
| Capacity, bytes per decision | 150 | 98 (96-101) | yes |
| Capacity, a site's fraction of a core | 10% | 7.4% (7.3-8.0) | yes |
| Capacity, a site's memory, MiB | 100 | 86 (85-86) | yes |
| Light load, latency p50, s | 3.2 | 3.44 (3.22-3.47) | no |
| Uneven, the worst study's p99, s | 4 | 6.41 (6.21-6.95) | no |
| Uneven, duration of `pilot` over its duration alone | 1.3 | 1.28 (1.28-1.49) | in 2 of 3 runs |
| Uneven, abandoned | 0 | 0 | yes |
| 20 sites, latency p99, s | runs well | 3.00 (2.97-3.01), none abandoned | yes |

Full load lasts only 30 to 50 s in the capacity runs, with 13,300 to 14,300 aggregations open on
average and a p99 of 7.3 to 7.5 s. With 20 sites a round trip takes 0.62 to 0.65 s, and with 240
sites under light load 0.67 to 0.88 s, so part of the excess depends on the site count and not on
the load. Only 4 or 5 of the 16 uneven studies, and 2 or 3 of the 4 studies on 20 sites, reached the
target regret.

```text
== capacity seed 201: 77.8 s, exit 0
decisions/s: sustained 2028 (5 windows, 13323 open, p99 7.55), average 1524; peak open 15708; every 10 s: 769 1741 2030 2028 2182 1940 1106 63
latency p50 5.682 p99 7.482, worst study 7.641 chest-8; decisions 118578, abandoned 0, fallback 1, violations 0, failover []
96 B/decision; site 8.0% 85 MiB; CPU s: leader 62, workers 217, etcd 28, all 1823; memory 9.3 GiB
target 28.2 s, 40/40; regret median 0.0015, geometric 0.0016; pilot []
ms p50/p90/p99 in 149 of 162 rounds, to: Submit 88/168/273, Commit 1294/1781/1992, Confirm 15/62/282, RevealRequest 1088/1503/1757, Reveal 38/102/151, End 952/1227/1569, next Plan 502/747/1115
== capacity seed 202: 74.3 s, exit 0
decisions/s: sustained 2203 (3 windows, 14199 open, p99 7.35), average 1595; peak open 16000; every 10 s: 796 2032 1991 2203 2231 2082 501 18
latency p50 5.511 p99 7.273, worst study 7.547 chest-15; decisions 118550, abandoned 0, fallback 1, violations 0, failover []
98 B/decision; site 7.4% 86 MiB; CPU s: leader 56, workers 192, etcd 24, all 1614; memory 9.4 GiB
target 27.2 s, 40/40; regret median 0.0013, geometric 0.0013; pilot []
ms p50/p90/p99 in 154 of 167 rounds, to: Submit 73/166/390, Commit 1270/1656/1935, Confirm 15/85/306, RevealRequest 1112/1451/1634, Reveal 31/88/168, End 984/1224/1351, next Plan 486/729/1007
== capacity seed 203: 76.7 s, exit 0
decisions/s: sustained 2138 (4 windows, 14305 open, p99 7.52), average 1547; peak open 16000; every 10 s: 583 2139 2262 2001 2137 2264 440 32
latency p50 5.462 p99 7.302, worst study 7.754 chest-5; decisions 118576, abandoned 0, fallback 2, violations 0, failover []
101 B/decision; site 7.3% 86 MiB; CPU s: leader 56, workers 185, etcd 25, all 1620; memory 9.4 GiB
target 31.3 s, 40/40; regret median 0.0033, geometric 0.0030; pilot []
ms p50/p90/p99 in 162 of 176 rounds, to: Submit 70/160/277, Commit 1236/1650/1869, Confirm 12/53/186, RevealRequest 1003/1445/1820, Reveal 28/80/139, End 913/1142/1338, next Plan 479/689/880
== light_load seed 201: 55.9 s, exit 0
decisions/s: sustained 8 (5 windows, 40 open, p99 4.75), average 8; peak open 40; every 10 s: 8 8 9 7 8 4
latency p50 3.472 p99 4.691, worst study 4.691 pilot; decisions 446, abandoned 0, fallback 0, violations 0, failover []
8944 B/decision; site 4.1% 76 MiB; CPU s: leader 24, workers 35, etcd 17, all 622; memory 6.4 GiB
target 25.5 s, 1/1; regret median 0.0068, geometric 0.0068; pilot [55.9]
ms p50/p90/p99 in 92 of 101 rounds, to: Submit 27/81/260, Commit 875/1096/1389, Confirm 14/181/254, RevealRequest 837/1082/1168, Reveal 10/42/139, End 734/892/1024, next Plan 487/657/1075
== light_load seed 202: 50.0 s, exit 0
decisions/s: sustained 9 (4 windows, 40 open, p99 4.23), average 9; peak open 40; every 10 s: 8 10 9 9 9
latency p50 3.222 p99 4.225, worst study 4.225 pilot; decisions 446, abandoned 0, fallback 0, violations 0, failover []
8356 B/decision; site 4.4% 77 MiB; CPU s: leader 23, workers 35, etcd 16, all 606; memory 6.4 GiB
target 31.4 s, 1/1; regret median 0.0104, geometric 0.0104; pilot [49.9]
ms p50/p90/p99 in 86 of 95 rounds, to: Submit 25/81/230, Commit 759/849/970, Confirm 2/10/140, RevealRequest 684/867/1041, Reveal 6/27/41, End 669/806/953, next Plan 491/584/1061
== light_load seed 203: 53.3 s, exit 0
decisions/s: sustained 8 (5 windows, 40 open, p99 4.83), average 8; peak open 40; every 10 s: 8 8 8 8 9 3
latency p50 3.441 p99 4.818, worst study 4.818 pilot; decisions 446, abandoned 0, fallback 0, violations 0, failover []
8778 B/decision; site 4.1% 77 MiB; CPU s: leader 24, workers 36, etcd 17, all 612; memory 6.5 GiB
target 42.1 s, 1/1; regret median 0.0069, geometric 0.0069; pilot [53.3]
ms p50/p90/p99 in 91 of 99 rounds, to: Submit 26/74/299, Commit 828/1127/1344, Confirm 4/141/294, RevealRequest 785/1055/1169, Reveal 13/46/143, End 716/899/1082, next Plan 486/592/997
== uneven seed 201: 89.7 s, exit 0
decisions/s: sustained 1415 (1 windows, 9358 open, p99 6.36), average 780; peak open 11440; every 10 s: 544 1078 1415 977 1117 1034 628 189 16
latency p50 4.94 p99 6.214, worst study 6.409 burst-1; decisions 69980, abandoned 0, fallback 0, violations 0, failover []
165 B/decision; site 6.8% 83 MiB; CPU s: leader 60, workers 122, etcd 32, all 1674; memory 8.6 GiB
target inf s, 5/16; regret median 0.0396, geometric 0.0307; pilot [71.7]
ms p50/p90/p99 in 203 of 215 rounds, to: Submit 49/124/284, Commit 1147/1499/1697, Confirm 20/126/294, RevealRequest 1012/1276/1527, Reveal 26/88/219, End 873/1070/1226, next Plan 465/630/931
== uneven seed 202: 90.9 s, exit 0
decisions/s: sustained 1183 (1 windows, 9346 open, p99 6.15), average 769; peak open 11440; every 10 s: 544 1072 1183 1195 690 1046 981 260 21 0
latency p50 5.03 p99 6.874, worst study 6.951 small-1; decisions 69923, abandoned 0, fallback 8, violations 0, failover []
167 B/decision; site 6.6% 83 MiB; CPU s: leader 61, workers 119, etcd 32, all 1676; memory 8.8 GiB
target inf s, 4/16; regret median 0.0546, geometric 0.0281; pilot [74.4]
ms p50/p90/p99 in 203 of 220 rounds, to: Submit 56/130/292, Commit 1193/1497/1815, Confirm 16/117/332, RevealRequest 992/1289/1508, Reveal 26/100/199, End 864/1126/1334, next Plan 468/641/1044
== uneven seed 203: 91.7 s, exit 0
decisions/s: sustained 1377 (1 windows, 9261 open, p99 5.76), average 764; peak open 11440; every 10 s: 544 1071 1377 1128 1077 1040 638 113 19 0
latency p50 4.616 p99 6.018, worst study 6.211 small-8; decisions 70069, abandoned 0, fallback 2, violations 0, failover []
172 B/decision; site 6.7% 82 MiB; CPU s: leader 59, workers 121, etcd 31, all 1701; memory 8.5 GiB
target inf s, 4/16; regret median 0.0592, geometric 0.0308; pilot [68.1]
ms p50/p90/p99 in 214 of 227 rounds, to: Submit 51/119/274, Commit 1069/1471/1631, Confirm 8/64/284, RevealRequest 933/1125/1379, Reveal 24/67/98, End 817/983/1101, next Plan 467/574/955
== twenty_sites seed 201: 37.2 s, exit 0
decisions/s: sustained 88 (3 windows, 317 open, p99 2.99), average 80; peak open 320; every 10 s: 80 93 88 37
latency p50 2.747 p99 2.996, worst study 3.01 chest-3; decisions 2968, abandoned 0, fallback 0, violations 0, failover []
206 B/decision; site 5.7% 74 MiB; CPU s: leader 11, workers 9, etcd 12, all 89; memory 1.2 GiB
target inf s, 2/4; regret median 0.0186, geometric 0.0122; pilot []
ms p50/p90/p99 in 101 of 111 rounds, to: Submit 3/7/28, Commit 647/671/688, Confirm 2/5/28, RevealRequest 632/657/668, Reveal 2/4/11, End 632/648/657, next Plan 325/346/381
== twenty_sites seed 202: 36.9 s, exit 0
decisions/s: sustained 86 (3 windows, 317 open, p99 3.01), average 80; peak open 320; every 10 s: 86 88 85 38
latency p50 2.757 p99 3.011, worst study 3.014 chest-1; decisions 2968, abandoned 0, fallback 0, violations 0, failover []
202 B/decision; site 5.4% 74 MiB; CPU s: leader 11, workers 9, etcd 11, all 87; memory 1.2 GiB
target 26.9 s, 3/4; regret median 0.0146, geometric 0.0148; pilot []
ms p50/p90/p99 in 98 of 107 rounds, to: Submit 3/12/20, Commit 648/670/701, Confirm 2/9/27, RevealRequest 633/647/662, Reveal 2/6/15, End 629/648/659, next Plan 326/342/432
== twenty_sites seed 203: 39.0 s, exit 0
decisions/s: sustained 86 (3 windows, 317 open, p99 2.97), average 76; peak open 320; every 10 s: 86 84 87 40
latency p50 2.715 p99 2.971, worst study 3.011 chest-1; decisions 2968, abandoned 0, fallback 0, violations 0, failover []
209 B/decision; site 5.1% 74 MiB; CPU s: leader 10, workers 9, etcd 11, all 87; memory 1.2 GiB
target 22.4 s, 3/4; regret median 0.0134, geometric 0.0149; pilot []
ms p50/p90/p99 in 104 of 112 rounds, to: Submit 2/5/16, Commit 637/664/691, Confirm 1/3/9, RevealRequest 623/639/649, Reveal 1/3/13, End 623/638/655, next Plan 329/346/837
```

## The consortium scenario: `f54e3e9` and `d7a0ff8`

    python -m benchmarks.campaign scenarios/consortium.toml --seed 301 --hops

| Median (range) | `f54e3e9` | `d7a0ff8` |
|---|---|---|
| Time to target, s | 149.1 (131.1-155.6) | 51.0 (49.3-58.9) |
| Studies of 40 that reached it | 33 (29-35) | 36 (33-39) |
| Median regret | 0.0062 (0.0055-0.0096) | 0.0027 (0.0020-0.0035) |
| Geometric mean regret | 0.0070 (0.0063-0.0109) | 0.0024 (0.0015-0.0033) |
| Duration, s | 292.3 (289.8-299.3) | 241.9 (233.8-254.9) |
| Sustained decisions/s | 1,622 (1,593-1,692) | 1,731 (1,715-1,827) |
| Average decisions/s | 1,012 (990-1,019) | 1,225 (1,162-1,267) |
| Latency p50, s | 6.17 (5.84-6.49) | 5.47 (5.29-5.61) |
| Latency p99, s | 9.80 (8.99-9.89) | 8.17 (7.59-8.86) |
| The worst study's p99, s | 10.94 (9.83-11.09) | 8.88 (7.98-9.29) |
| Abandoned | 0 (0-176) | 0 (0-0) |
| Fallback releases | 7 (0-123) | 8 (8-11) |
| Bytes per decision | 129 (126-129) | 120 (118-120) |
| A site's fraction of a core | 5.5% (5.3-5.7) | 6.5% (6.4-6.8) |
| A site's memory, MiB | 93 (92-93) | 91 (90-91) |
| Leader CPU, s | 232 (227-244) | 187 (181-191) |
| CPU of all processes, s | 4,624 (4,491-4,992) | 4,591 (4,589-4,804) |
| Total memory, GiB | 24.5 (24.5-24.6) | 11.7 (11.6-11.8) |

The time to target is 2.9 times shorter (2.5 to 3.2 by seed), the duration 17% shorter, and the
sustained rate only 7% higher. The total CPU time is unchanged, and a site's share of a core is larger.

The host was contended in the first three runs, two of which are the baseline's. In the order below,
the virtual cores waited 385, 308, 349, 28, 65 and 51 s for it. That favours the new commit. In the
pair with little waiting, seed 303, the sustained rate is 2% higher, the duration 13% shorter and the
time to target 3.2 times shorter, so the gain in sustained rate is not established.

```text
f54e3e9 == consortium seed 301: 299.3 s, exit 0
decisions/s: sustained 1593 (14 windows, 14756 open, p99 9.78), average 990; peak open 16000; every 20 s: 50 1752 1387 1128 1624 1497 1581 1303 1627 1601 643 81 38 5 1
latency p50 6.492 p99 9.889, worst study 11.094 pilot-0; decisions 296305, abandoned 176, fallback 123, violations 0, failover []
129 B/decision; site 5.7% 92 MiB; CPU s: leader 244, workers 497, etcd 94, all 4992; memory 24.5 GiB
target 149.1 s, 35/40; regret median 0.0055, geometric 0.0063; pilot [266.9, 229.6, 228.5, 240.6]
d7a0ff8 == consortium seed 301: 241.9 s, exit 0
decisions/s: sustained 1715 (15 windows, 15175 open, p99 8.94), average 1225; peak open 16000; every 20 s: 513 1908 1436 1464 1927 2044 1960 1715 1735 343 42 14 0
latency p50 5.613 p99 8.855, worst study 9.287 stroke-1; decisions 296273, abandoned 0, fallback 11, violations 0, failover []
118 B/decision; site 6.5% 91 MiB; CPU s: leader 187, workers 499, etcd 78, all 4589; memory 11.8 GiB
target 58.9 s, 39/40; regret median 0.0020, geometric 0.0015; pilot [173.5, 177.8, 177.8, 176.5]
ms p50/p90/p99 in 526 of 557 rounds, to: Submit 71/187/371, Commit 1257/1772/2390, Confirm 18/97/355, RevealRequest 1097/1592/2242, Reveal 24/88/221, End 941/1309/1682, next Plan 487/784/1183
f54e3e9 == consortium seed 302: 289.8 s, exit 0
decisions/s: sustained 1622 (14 windows, 15107 open, p99 9.67), average 1019; peak open 16000; every 20 s: 354 1690 1711 1464 1691 1539 1379 1493 1544 1032 201 41 20 2 0
latency p50 6.174 p99 9.801, worst study 10.94 skin-4; decisions 295219, abandoned 0, fallback 0, violations 0, failover []
126 B/decision; site 5.5% 93 MiB; CPU s: leader 232, workers 487, etcd 85, all 4624; memory 24.6 GiB
target 131.1 s, 33/40; regret median 0.0062, geometric 0.0070; pilot [225.4, 237.7, 247.4, 231.7]
d7a0ff8 == consortium seed 302: 233.8 s, exit 0
decisions/s: sustained 1827 (15 windows, 15283 open, p99 8.33), average 1267; peak open 16000; every 20 s: 686 1704 1804 1833 1463 1440 1835 1749 1569 161 36 8
latency p50 5.289 p99 8.167, worst study 8.877 stroke-5; decisions 296284, abandoned 0, fallback 8, violations 0, failover []
120 B/decision; site 6.8% 90 MiB; CPU s: leader 181, workers 500, etcd 76, all 4591; memory 11.7 GiB
target 51.0 s, 36/40; regret median 0.0027, geometric 0.0024; pilot [169.2, 175.7, 172.0, 168.6]
ms p50/p90/p99 in 543 of 571 rounds, to: Submit 61/170/309, Commit 1183/1585/1861, Confirm 12/82/316, RevealRequest 1068/1378/1734, Reveal 25/80/174, End 918/1187/1634, next Plan 475/727/1141
f54e3e9 == consortium seed 303: 292.3 s, exit 0
decisions/s: sustained 1692 (15 windows, 15311 open, p99 8.80), average 1012; peak open 16000; every 20 s: 564 1828 1548 1669 1852 1693 1692 1821 1559 438 68 31 8 0 0
latency p50 5.838 p99 8.985, worst study 9.83 stroke-2; decisions 295921, abandoned 0, fallback 7, violations 0, failover []
129 B/decision; site 5.3% 93 MiB; CPU s: leader 227, workers 457, etcd 84, all 4491; memory 24.5 GiB
target 155.6 s, 29/40; regret median 0.0096, geometric 0.0109; pilot [241.7, 224.6, 219.0, 225.7]
d7a0ff8 == consortium seed 303: 254.9 s, exit 0
decisions/s: sustained 1731 (15 windows, 15281 open, p99 7.66), average 1162; peak open 16000; every 20 s: 604 1842 1884 1583 1519 1620 1598 1875 1470 234 36 13 1
latency p50 5.467 p99 7.593, worst study 7.983 pilot-3; decisions 296281, abandoned 0, fallback 8, violations 0, failover []
120 B/decision; site 6.4% 91 MiB; CPU s: leader 191, workers 524, etcd 83, all 4804; memory 11.6 GiB
target 49.3 s, 33/40; regret median 0.0035, geometric 0.0033; pilot [174.0, 184.4, 175.9, 175.9]
ms p50/p90/p99 in 543 of 571 rounds, to: Submit 64/187/340, Commit 1192/1675/2010, Confirm 13/72/278, RevealRequest 1075/1411/1915, Reveal 28/81/184, End 927/1217/1643, next Plan 483/756/1708
```

## With sealed shares (`213584c`)

One otherwise idle machine, seeds 501, 502 and 503 in that order. `uneven` alternated with the baseline.

| Scenario | Figure | Baseline | `213584c` |
|---|---|---|---|
| `uneven` | Latency p50, s | 4.74, 4.72, 4.70 | 3.44, 3.32, 3.27 |
| | Latency p99, s | 13.2, 10.1, 11.0 | 5.48, 4.15, 4.10 |
| | The worst study's p99, s | 13.6, 10.5, 11.1 | 6.68, 4.36, 4.31 |
| | Duration, s | 95, 106, 101 | 75, 79, 78 |
| | Duration of `pilot`, s | 95, 89, 93 | 75, 75, 75 |
| | Median regret | 0.070, 0.064, 0.055 | 0.051, 0.049, 0.050 |
| | Fallback releases | 315, 167, 74 | 10, 3, 0 |
| `light_load` | Latency p50, s | | 2.51, 2.76, 2.58 |
| | Duration of `pilot`, s | | 64, 68, 65 |
| `capacity` | Sustained decisions/s | | 2,943, 2,781, 2,819 |
| | Open at that rate | | 11,836, 12,579, 12,428 |
| | Latency p99, s | | 3.91, 3.98, 4.60 |

- `capacity` now ends so soon that "sustained" rests on two windows of 10 s, and pacing keeps it below 16,000 open. The
  longer `consortium_leader_kill` made 2,120 to 2,500 decisions a second for 100 s around its failover, without a limit on
  the replicas' cores.
- `pilot` alone took 47 s on separate machines before the final trial was added (search-final-trial.md). That fixed tail
  also lowers the ratio of its two durations.
- In `uneven`, seed 501 had its tail between seconds 20 and 40, with the burst and the degraded links. It was not analysed.
- `consortium_leader_kill` had a noise of 1.136 times a trusted party's at the median, against 1.112 before: the rarer aborts
  cost one more group of slack. Leakage was 28%, and 27% from the releases alone, with the revised attacker and a new seed.
- `consortium_k60`, seed 1: 216 s, about 2,270 decisions a second, latency p50 3.0 s and p99 3.5 s, nothing abandoned. Noise 1.146 at
  the median, which barely meets 1.15. Leakage 21%.

## One scheduler and waiting trials

`consortium_leader_kill.toml` cut off at 130 s, with the leader killed from 100 to 110 s. The two commits alternated on an
idle 32-core machine, on seeds 701, 702 and 703. Neither abandoned an evaluation or violated a promise.

| Figure | `cf0e848` | `ea021f5` |
|---|---|---|
| Time to a regret of 0.02, s: first touch; lasting | 36.7, 34.3, 40.0 | 69.2, 55.3, 76.6 |
| Studies at the target, by the same two definitions | 30, 40, 35 | 31, 39, 32 |
| Median regret at 130 s | 0.0041, 0.0011, 0.0047 | 0.0070, 0.0032, 0.0097 |
| Sustained releases/s | 1,938, 1,965, 1,902 | 1,655, 1,531, 1,666 |
| Latency p99, s: decision; release | 8.7, 9.3, 9.7 | 13.6, 14.2, 14.1 |
| Failover to a decision on a new release, s | 3.13, 3.06, 3.34 | 3.45, 3.49, 3.67 |
| Releases/s in the 10 s after the kill | 1,073, 1,501, 1,395 | 960, 258, 134 |
| CPU seconds of the workers | 462, 438, 453 | 668, 663, 682 |

The first row compares different definitions. The third does not, and shows a regression. The goal was half the time.

An earlier comparison, cut off at 55 s, was far worse: a median regret of 0.045 to 0.067 against 0.010 to 0.021. In virtual
time, the best trial that the search had started had a regret of 0.010, and its recommendation 0.025. Changes tried on that
(10 to 15 runs each, so differences of 0.005 are noise): 512 inducing points 0.019, less exploration 0.019, more caution
0.025, more promotions 0.037, an earlier last start 0.025. Inducing points among the good trials, less exploration and fewer
complete evaluations together gave 0.016 to 0.023. `journal/decisions/search-waiting-trials.md` has what was adopted.

## Where an evaluation's time goes

Single runs of 45 to 75 s on an idle 32-core machine, with timers added to the leader. They are diagnoses, not comparisons:
the same configuration varies by about 5% in rate and 0.2 s in median latency.

The consortium is a closed loop. Once about 15,000 evaluations are open, the rate is that number over their lifetime.
The median first-rung evaluation, in seconds:

| Part | Virtual time | Real, before these changes |
|---|---|---|
| From the opening until the cohort has trained | 2.7 | 3.5 |
| Until the plan: reports, silent sites, the plan interval | 0.5 | 1.4 |
| Until the commit | 0.6 | 1.5 |
| Until the release | 0.6 | 1.1 |
| Releases per second | 2,750 | 1,750 |

After a plan, the first submission arrives at 0.84 s, the 160th at 1.09 s and the last at 1.31 s; the commit leaves at
1.46 s. After a commit, the first sealed shares arrive at 0.72 s and the 160th at 0.98 s. The links are 30% full upwards
and 40% downwards. The leader's core takes 35 to 45% of its event loop, in steps of up to 0.15 s. All 240 sites compute
at the same moment on about 24 free cores. No single cause has more than 0.3 s.

| Change, by itself | Releases/s | Latency p50, s | Other effects | Kept |
|---|---|---|---|---|
| None | 1,730 | 3.93 | Advice takes 0.45 s; 1,417 CPU s | |
| All disks in memory | 1,870 | 3.62 | An upper bound for fewer syncs | |
| The random sampler | 1,850 | 3.66 | An upper bound for a cheaper search | |
| 12 proposal workers instead of 6 | 1,650 | 3.93 | Advice takes 0.3 s | 10 at 32 cores |
| A plan every 0.77 s instead of 0.48 s | 1,940 | 3.48 | 1,182 CPU s | 0.72 s |

With that interval and 1,000 reports a second instead of 2,000, decoding fell from 18% to 8% of the leader's samples. Then:

| Change | Latency p50, s | Kept |
|---|---|---|
| A step that commits or releases does no scheduling | 3.60, with no control free of a failover | No. It would delay plans by a whole tick in virtual time, for a gain within the noise |
| That, a plan every 1.0 s and 600 reports a second | 3.74 | No |
| That, and scans every 0.2 s instead of 0.1 s | 3.47 | No: within the noise |

**Wrong guess: the proposal pool limits the rate.** An advice cost 46 ms plus 0.86 ms per step, which is 5.6 cores at 2,700
releases a second. But a slower worker only gets larger requests, and the slots stayed full.

**Wrong guess: less load reaches the target sooner.** Admission from 600 a second, growing slowly, cut the median latency
from 3.8 to 3.0 s. The time to target was 39 s against 32 s on seed 702, and 60 s against 61 s on seed 703. The seed,
which draws the objectives, matters far more than either.

**A shared machine misleads.** With the kernel's autogroups, idle priority orders tasks only within one session, and all
processes of a simulation share one session's weight. Such a run made 550 releases a second on 12 cores.

## 1,000 sites with one scheduler

`scenarios/benchmarks/thousand_sites.toml` on three 8-core replicas and nine 8-core site machines, with shaped links. The
machines' traffic passes through tunnels that use their cores. One run each; the first two were stopped early.

| Code | Longest step at about 79,000 open | Outcome |
|---|---|---|
| Only the limit of 64 active studies raised | 4.5 s, then over 5 s | Every leader lost its term within 25 s, five times in a row |
| Also the first three changes below | 3.1 s at 80 releases/s | The closing rule took 42% of the leader's samples |
| Also predictions in batches | 2.2 s at 480 releases/s | One leader for all 340 s |

| Cause | Change |
|---|---|
| After a failover, all sites repeat their results at once, and applying them blocked the next leader too: 84% of its samples | At most a million per step |
| Two columns with a value per site, 400 MB, moved at every release and promotion | The table holds an index into a buffer |
| Exact privacy costs for each of 200 studies and 1,000 sites: 18% of one replica's samples | Once per distinct budget and weight |
| Temporary matrices of evaluations by sites | Batches. Predictions fell from 39% to 8% of the samples |
| Whole groups by a product of sites by groups, before the first run | A gather: 17 ms instead of 88 ms for 8,000 evaluations |

The first three were not timed separately. The last run released 91,625 evaluations, 580 to 650 a second at its busiest, with
none abandoned, no split group and no violation. **Its release latency, 11.1 s at p50 and 53.7 s at p99, misses the goal of 8 s.**
Virtual time, with ideal rounds and 64 studies, has 5.7 s and 45 s. An epoch takes a minute, so an evaluation that awaits a slow
site which never reports waits tens of seconds. The rest is a plan interval of 3.2 s and rounds of 3.5 to 7.7 s. The 10.4 s of
`cf0e848` had the earlier definition, which left that wait out.

Two later changes were not run at this size: batches for the whole closing rule, and prepared steps for 1.5 admission
intervals. Without the second, the run admitted only 575 steps per interval once it had been congested. No leader was killed.

## After these changes (`dd0c4cb`)

`consortium_leader_kill.toml` cut off at 130 s as above, and `capacity.toml` at 60 s. One run each. The host was contended.

| Figure | Seed 701 | Seed 702 | `capacity`, seed 701 |
|---|---|---|---|
| Time that the virtual cores waited for the host, s | 77 | 447 | 266 |
| Time to reach and keep a regret of 0.02, s | 56.0 | 34.4 | 34.3 |
| Studies that kept it | 30 | 40 | 40 |
| Sustained releases/s | 1,768 | 1,632 | 2,001 |
| Release latency p50; p99 at full load; p99 with the failover, s | 3.7; 5.3; 8.6 | 3.9; 5.7; 10.6 | 4.1; 6.7 |
| Failover to any decision; to one on a new release, s | 2.81; 3.57 | 2.59; 3.26 | |
| Releases/s in the 10 s after the kill | 1,094 | 1,352 | |
| CPU seconds of the workers | 566 | 437 | 242 |

Nothing was abandoned, and no promise was violated. 3,000 releases a second need a lifetime under 5 s at 15,000 open. In
`capacity` it is about 6 s, of which 4 s are release latency.

On an uncontended host, `capacity` at `cfc26fe` sustained 2,120 and 2,139 releases a second on seeds 702 and 703, with a p99 of
6.5 and 5.6 s. That is a quarter below the 2,819 of `213584c`, which waited for no silent site.

## Held-out objectives: 0.3.0 against `d339344` and `cf0e848`

    blindtune simulate scenarios/benchmarks/held_out_k160.toml --seed 721 --output-directory output/run
    python -m benchmarks.score_run scenarios/benchmarks/held_out_k160.toml output/run

The four objectives were written without reading the search. One run of `d339344` (seed 700, 180 s) showed that the target, a regret of 0.02,
is reachable: 127 s, 33 of 40 studies. The best of 5,000 random configurations has a regret of 0.06 to 0.09. Nothing was changed afterwards.
All runs have `time_limit_seconds = 240`. *Target* is the median time from which a study stays within it, and *stay* counts those studies.
*Slowest tenth* is the share of the releases that contain such a site. No run abandoned an evaluation or violated a promise.

K = 160 on one machine, alternating:

| Commit | Seed | Target, s | Stay | Regret 0.04, s | Final regret, median | Geometric | Duration, s | Intervals that cover | Width | Slowest tenth |
|---|---|---|---|---|---|---|---|---|---|---|
| `d339344` | 721 | 94.0 | 36 | 29.4 | 0.0143 | 0.0079 | limit, 38 ended | 35 | 0.0080 | 77.0% |
| `00bef21` | 721 | 66.4 | 37 | 25.7 | 0.0124 | 0.0064 | 195 | 39 | 0.0048 | 74.3% |
| `d339344` | 722 | 169.3 | 32 | 32.8 | 0.0173 | 0.0083 | limit, 6 ended | 27 | 0.0078 | 78.4% |
| `00bef21` | 722 | 96.4 | 35 | 29.2 | 0.0118 | 0.0085 | 239 | 35 | 0.0053 | 74.3% |
| `d339344` | 723 | 105.9 | 35 | 25.6 | 0.0162 | 0.0096 | limit, 26 ended | 35 | 0.0081 | 78.5% |
| `00bef21` | 723 | 88.9 | 35 | 26.5 | 0.0169 | 0.0065 | 221 | 37 | 0.0048 | 76.1% |

Two things favour `00bef21` here. The limit cut off the last trials or the confirmations of `d339344`. And its virtual cores waited for their host for
268, 1,690 and 962 s, beside 5,000 s of CPU time, against 27 to 80 s beside 3,800 s.

On six machines of 8 cores, three for the replicas and three for the sites:

| K | Commit | Seeds | Target, s | Stay | Final regret, median | Geometric | Duration, s | Intervals that cover | Slowest tenth, % |
|---|---|---|---|---|---|---|---|---|---|
| 160 | `cf0e848` | 721, 722 | 112, 131 | 35, 34 | 0.0158, 0.0180 | 0.0067, 0.0090 | 194, 184 | 21, 23 | 65, 67 |
| 160 | `b809ae7` | 721, 722 | 64, 93 | 36, 39 | 0.0169, 0.0147 | 0.0080, 0.0091 | 200, 219 | 38, 36 | 73, 75 |
| 60 | `cf0e848` | 731 to 733 | 91, 110, 98 | 33, 32, 32 | 0.0184, 0.0186, 0.0185 | 0.0086, 0.0099, 0.0091 | 158, 153, 146 | 13, 11, 16 | 43, 42, 43 |
| 60 | `d339344` | 731 to 733 | 121, 86, 102 | 36, 36, 38 | 0.0088, 0.0118, 0.0085 | 0.0080, 0.0082, 0.0058 | 226, 207, 222 | 35, 36, 38 | 75, 76, 76 |
| 60 | `00bef21` | 731, 732 | 89, 67 | 34, 35 | 0.0107, 0.0095 | 0.0064, 0.0081 | 199, 179 | 39, 36 | 74, 72 |
| 60 | `b809ae7` | 733 | 130 | 34 | 0.0192 | 0.0145 | 218 | 37 | 60 |

**The goal, 0.4 of the time of `d339344`, is missed:** the pairs' ratios are 0.57 to 0.84 for `00bef21`, and 1.28 for the one of `b809ae7`.
In that run the rate fell from 2,600 to 670 releases/s for a while. The next one, K = 60 with seed 731, finished only 93,600 of 200,000 trials in 236 s.
It has no report, because a replica's machine was lost, which also prevented seed 732 and the third pair for K = 160. Whether these two slow
runs come from that machine or from the commits after `00bef21` is not known.

## Few slots, with real processes on one machine

    blindtune simulate scenarios/scarce_slots.toml --seed 711 --output-directory output/run

Seeds 711 to 713, each on its own machine. Nothing was abandoned, and no promise was violated.

| Scenario | Commit | Cores | Useful slot time, % | Evaluations/h | Duration, s | Studies within 0.05 | Median regret |
|---|---|---|---|---|---|---|---|
| `scarce_slots_eight_studies` | `4903947` | 4 | 63.5, 64.4, 64.3 | 5,116, 5,250, 4,565 | 502, 485, 558 | 5, 2, 4 | 0.047, 0.062, 0.052 |
| | `b809ae7` | 8 | 69.3, 65.9, 67.5 | 5,608, 5,139, 5,132 | 454, 492, 493 | 4, 3, 5 | 0.050, 0.061, 0.040 |
| `single_slots_eight_studies` | `4903947` | 2 | 52.4, 47.8, 50.7 | 1,825, 1,715, 1,703 | 1,391, 1,497, 1,507 | 1, 0, 2 | 0.067, 0.094, 0.088 |
| `scarce_slots` | `cf0e848` | 4 | not reported | 1,571, 1,707, 1,429 | 413, 380, 453 | 1, 1, 0 | 0.072, 0.059, 0.079 |
| | `4903947` | 4 | 60.6, 59.3, 59.5 | 2,876, 3,164, 2,788 | 253, 232, 269 | 1, 1, 1 | 0.050, 0.056, 0.045 |
| | `b809ae7` | 8 | 64.6, 65.6, 62.4 | 3,386, 3,567, 2,948 | 217, 204, 247 | 1, 0, 1 | 0.055, 0.055, 0.054 |

The goal of 60% is met with 2 slots and **missed with 1**. There, each run had three stalls of 13 to 95 s, after 1,000 s.
In `scarce_slots` too few studies reach the target for a median. Those that did took 369 and 237 s at `cf0e848`, 245, 130 and 115 s at `4903947`,
and 133 and 92 s at `b809ae7`.

## The reference campaign: `d339344` and `b6ad8fb`

Seeds 751 to 753, alternating on one machine. `d339344` was stopped at 120 s, before any study ended, so its figures cover only that time.

| Figure | Goal | `d339344`, 120 s | `b6ad8fb` |
|---|---|---|---|
| Promise violations | 0 | 1, 1, 1 | 0, 0, **1** |
| Abandoned | 0 | 37, 26, 123 | 0, 0, **1,080** |
| Intervals that cover | 33 | 40, 37, 40 | 40, 37, 38 |
| Exposure spent, % | 5 | 2.7, 2.9, 2.2 | 0.3, 0.4, 1.2 |
| Studies that stay within the target | 36 | 35, 39, 29 | 36, 40, 39 |
| Time to target, s | 35 | 80.1, 68.6, 74.6 | **36.7**, **41.1**, 29.8 |
| Time to a study's end, s | 160 | | **182**, **236**, **200** |
| Latency p99 before the faults, s | 4 | 4.9, 4.9, 6.7 | **4.7**, **8.0**, **5.2** |
| Latency p99, s | 6 | 10.4, 9.8, 8.1 | **7.7**, **8.7**, **10.0** |
| From a leader fault to a release, s | 4 | 4.2, 3.8, 3.5 | 2.9, 2.9, 3.4 |
| Releases/s from 10 to 55 s | 2,200 | 1,237, 1,096, 750 | 2,437, **1,386**, **2,174** |
| Releases/s from 55 to 75 s | 1,800 | 869, 928, 889 | **1,755**, **1,635**, **1,290** |
| Median interval width | | 0.15, 0.11, 0.12, unconfirmed | 0.0043, 0.0052, 0.0045 |
| Slowest tenth, % | | 70, 69, 72 | 66, 62, 65 |
| Stalls | | not reported | 0, 38, 0 |
| Virtual cores' wait for their host, s | | 3, 6, 361 | 3, 1,142, 332 |

Bold figures miss their goal. **Seed 753 violated P4:** 1,080 evaluations were abandoned although K sites were ready and kept responding.
Its files were not kept, and the cause is not known. With seed 752, `chest-0` opened nothing for 22 s from 31.7 s, before any fault.
With seed 751, `benchmarks.score_run` gives 30.4 s and 40 studies, so its estimate of an optimum can be lower than the report's. The table has the report's figures.

## Complete campaigns: `a1bd5da` to `21ca943` against both released commits

Each group of six runs alternated on a fresh 32-core machine, and `benchmarks.score_run` scored them. Every study ended before the time limit
(280, 300 and 340 s), so the limit favours neither commit. No run abandoned an evaluation or violated a promise. The earlier commits report no stalls.
*Wait* is the time that the virtual cores waited for their host, beside 3,200 to 4,900 s of CPU time.

| Scenario | Commit | Seed | Target, s | Stay | Regret 0.04, s | Final regret, median | Geometric | Duration, s | Intervals that cover | Width | Slowest tenth, % | Stalls | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `held_out_k60` | `d339344` | 8001 | 122.1 | 32 | 23.4 | 0.0156 | 0.0088 | 261 | 38 | 0.0082 | 75.4 | | 193 |
| | `a1bd5da` | 8001 | 91.6 | 36 | 23.0 | 0.0132 | 0.0092 | 229 | 39 | 0.0049 | 73.5 | 4 | 84 |
| | `d339344` | 8002 | 88.6 | 35 | 22.4 | 0.0179 | 0.0096 | 205 | 36 | 0.0070 | 76.4 | | 11 |
| | `a1bd5da` | 8002 | 75.8 | 33 | 24.8 | 0.0181 | 0.0092 | 193 | 37 | 0.0050 | 73.8 | 0 | 8 |
| | `d339344` | 8003 | 125.7 | 30 | 29.4 | 0.0190 | 0.0092 | 202 | 38 | 0.0072 | 79.5 | | 128 |
| | `a1bd5da` | 8003 | 83.4 | 36 | 27.7 | 0.0188 | 0.0109 | 178 | 38 | 0.0048 | 78.3 | 3 | 20 |
| `held_out_k160` | `d339344` | 8021 | 117.0 | 32 | 25.3 | 0.0167 | 0.0079 | 235 | 39 | 0.0077 | 78.0 | | 3 |
| | `c251b03` | 8021 | 111.1 | 33 | 33.7 | 0.0100 | 0.0064 | 199 | 35 | 0.0050 | 81.8 | 4 | 432 |
| | `d339344` | 8022 | 106.3 | 33 | 27.4 | 0.0110 | 0.0097 | 217 | 40 | 0.0075 | 77.5 | | 50 |
| | `c251b03` | 8022 | 82.8 | 30 | 23.3 | 0.0110 | 0.0071 | 179 | 36 | 0.0050 | 81.8 | 0 | 4 |
| | `d339344` | 8023 | 109.5 | 33 | 32.3 | 0.0112 | 0.0086 | 265 | 36 | 0.0083 | 77.6 | | 17 |
| | `c251b03` | 8023 | 99.4 | 31 | 28.8 | 0.0180 | 0.0115 | 218 | 38 | 0.0048 | 81.7 | 0 | 10 |
| `consortium` | `cf0e848` | 8031 | 47.6 | 37 | 28.7 | 0.0014 | 0.0017 | 259 | 37 | 0.0070 | 25.0 | | 30 |
| | `21ca943` | 8031 | 34.3 | 40 | 25.2 | 0.0016 | 0.0015 | 322 | 37 | 0.0044 | 79.2 | 0 | 8 |
| | `cf0e848` | 8032 | 49.0 | 39 | 36.3 | 0.0015 | 0.0013 | 219 | 38 | 0.0071 | 28.5 | | 71 |
| | `21ca943` | 8032 | 41.0 | 40 | 31.3 | 0.0013 | 0.0014 | 281 | 36 | 0.0044 | 79.1 | 0 | 4 |
| | `cf0e848` | 8033 | 48.8 | 31 | 31.3 | 0.0024 | 0.0032 | 223 | 39 | 0.0064 | 26.2 | | 18 |
| | `21ca943` | 8033 | 49.6 | 33 | 36.6 | 0.0022 | 0.0026 | 276 | 36 | 0.0044 | 77.9 | 0 | 7 |

- **The goal, 0.4 of the time of `d339344`, is missed:** the ratios are 0.75, 0.86 and 0.66 with K = 60, and 0.95, 0.78 and 0.91 with K = 160.
  The geometric final regret is lower in three of these six pairs and higher in three. The time to a regret of 0.04 did not improve.
- The slow run of `b809ae7` with K = 60 did not recur at `a1bd5da`. Its own seed, and separate machines, were not run again.
- The slowest tenth was in fewer releases at `a1bd5da` than at `d339344`, and is in more at `c251b03`.
- Every stall is a large study that opened nothing for 7 s: from second 2 at `a1bd5da`, and from second 23.5 at `c251b03`.
- **`consortium` takes 24 to 28% longer than at `cf0e848`.** The median study ends at 250, 216 and 262 s, against 210, 192 and 210 s.
  From 20 to 140 s it releases 1,682, 1,881 and 1,716 evaluations a second, against 1,908, 2,046 and 2,011. Its release latency is 5.0, 4.6 and 4.8 s
  at p99. Its decision latency, which includes the wait for slow sites, is 126, 113 and 131 s at p99, against 6.6, 6.1 and 6.2 s. That wait puts the
  slowest tenth into three times as many releases, and is the probable cause; no run isolated it.
- Neither held-out scenario was run against `cf0e848` again.

## The reference campaign: `a1bd5da` and `5f5e38f`

Seeds 8011 to 8013, alternating on one machine, both stopped at 115 s. Only the last pair had an uncontended host.

| Figure | Goal | `a1bd5da` | `5f5e38f` |
|---|---|---|---|
| Promise violations | 0 | **1**, 0, 0 | 0, 0, 0 |
| Abandoned | 0 | **890**, 0, 0 | 0, 0, 0 |
| Unconfirmed intervals that cover | 33 | 40, 40, 40 | 40, 40, 40 |
| Exposure spent, % | 5 | 0.7, 0.4, 0.3 | 0.5, 0.4, 0.4 |
| Studies within the target at 115 s | 36 | 39, **34**, **35** | 40, 36, **35** |
| Time to target, s | 35 | **36.6**, **35.3**, 29.3 | 28.6, **37.5**, 31.5 |
| Latency p99 before the faults, s | 4 | **6.6**, **5.3**, **4.6** | **4.3**, **5.0**, **4.2** |
| Latency p99, s | 6 | **9.2**, **9.4**, **7.5** | **9.1**, **7.3**, **6.6** |
| Releases with a latency above 6 s | | 15,177, 16,866, 8,730 | 22,923, 10,335, 5,811 |
| From a leader fault to a release, s | 4 | 3.1, 3.1, 2.7 | 3.7, 3.2, 3.2 |
| Releases/s from 10 to 55 s | 2,200 | **1,823**, **2,082**, 2,493 | 2,427, **2,138**, 2,510 |
| Releases/s from 55 to 75 s | 1,800 | **1,503**, **1,600**, 1,921 | **1,560**, 1,983, 1,995 |
| Slowest tenth, % | | 66, 68, 67 | 70, 74, 73 |
| Stalls | | 4, 0, 0 | 0, 0, 0 |
| Virtual cores' wait for their host, s | | 450, 260, 1 | 230, 210, 2 |

The 890 were abandoned from 105 to 108 s, after the leader was killed, and violate P4. At `5f5e38f`, over 98% of the releases above 6 s
close within 12 s of one of the three faults. Its first release after a leader fault is later in every pair.

## Few slots on saturated cores: `cf0e848` and `3cd3273`

Up to five of these simulations shared 12 cores with each other, with about ten workers of the deterministic simulation at the lowest priority,
and with other simulations. The cores were 88 to 100% busy in every minute, and the 32-core machine's load average was 40 to 590.
Time is scaled by 1/60, so such delays count 60 times. The runs of `scarce_slots` alternated. Nothing was abandoned, and no promise was violated.
Regrets are each report's own.

| Scenario | Commit | Seeds | Useful slot time, % | Evaluations/h | Duration, s | Studies within 0.05 | Median regret | Intervals that cover | Slowest tenth, % | Stalls |
|---|---|---|---|---|---|---|---|---|---|---|
| `scarce_slots` | `cf0e848` | 8041 to 8043 | not reported | 1,490, 1,649, 1,478 | 435, 393, 439 | 0, 0, 0 | 0.083, 0.060, 0.075 | 2, 2, 2 | | |
| | `3cd3273` | 8041 to 8043 | 56.3, 61.0, 63.3 | 2,707, 3,762, 3,124 | 269, 197, 237 | 1, 1, 1 | 0.053, 0.051, 0.041 | 2, 2, 2 | 48, 41, 40 | 1, 0, 0 |
| `scarce_slots_eight_studies` | `3cd3273` | 8051 to 8053 | 65.9, **56.2**, 65.1 | 4,891, 4,676, 5,165 | 512, 538, 483 | 1, 1, 3 | 0.084, 0.082, 0.057 | 7, 8, 7 | 35, 39, 34 | 0, 1, 0 |
| `single_slots_eight_studies` | `3cd3273` | 8061 to 8063 | **58.8**, **56.9**, **59.8** | 2,054, 1,911, 2,442 | 1,241, 1,332, 1,042 | 0, 0, 0 | 0.075, 0.081, 0.092 | 8, 8, 6 | 11, 9, 13 | 0, 1, 0 |

The goal of 60% is met in two of three runs with 2 slots, and **missed with 1**. Seed 8052 ran at the highest load.
With eight studies on 71 sites, the median regret is above the 0.040 to 0.061 of `b809ae7`. Seeds and load differ, and the cause is not known.
In `scarce_slots`, the studies that kept the target reached it after 269, 105 and 139 s. One study of `cf0e848` reached it after 268 s and lost it.
With seeds 8041 and 8052, an assigned site with a free slot did not train 1 and 19 evaluations. With seed 8062, one deadline started late.
These stalls were not analysed.

## Real TCP with 2% packet loss: `a1bd5da` and `c3f04c7`

    unshare -rnm python -m benchmarks.real_tcp scenarios/consortium.toml output/run --time-limit-seconds 60 --loss-percent 2 --seed 8071

Alternating on a fresh 32-core machine with an uncontended host. Nothing was abandoned, and no promise was violated.

| Commit | Seed | Releases in each 10 s | Releases/s from 10 to 60 s | Latency p50; p99, s | Stalls | Deadlines that started late | Slowest tenth, % |
|---|---|---|---|---|---|---|---|
| `a1bd5da` | 8071 | 7 6921 8170 12223 9738 10441 | 950 | 5.4; 15.6 | 26 | 6,549 | 63 |
| `c3f04c7` | 8071 | 660 3054 7471 8913 9178 9138 | 755 | 5.6; 17.7 | 41 | 7,646 | 77 |
| `a1bd5da` | 8072 | 285 7365 9593 9628 8226 7167 | 840 | 5.6; 17.1 | 33 | 2,773 | 65 |
| `c3f04c7` | 8072 | 116 7034 7431 11037 7741 5530 | 775 | 5.7; 15.3 | 41 | 7,572 | 77 |
| `a1bd5da` | 8073 | 1 6729 10215 10786 10772 10892 | 988 | 5.6; 17.5 | 33 | 7,934 | 66 |
| `c3f04c7` | 8073 | 732 6550 6269 7078 8559 9287 | 755 | 5.6; 14.4 | 41 | 7,268 | 77 |

The goal of 500 releases a second is met, but **the rate fell by 8 to 24%, and there are more stalls.** No run isolated the cause.
