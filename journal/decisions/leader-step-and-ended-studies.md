# The leader's step beside ended studies

Five loops ran over all studies: the choice of drivers, the election priority, the exposure balances, the archived charges of each
`Sync`, and `StudyCatalog.group_by_dataset`, which only the profile showed. The state now indexes the running studies, and orders the
archived ones by their last plan. The catalog compares integer codes of the selected studies.

`python -m experiments.leader_step`: ten running studies, 212 steps, three runs side by side on a shared host.

| Ended studies | Mean step, ms | p99, ms |
|---|---|---|
| 9,990, before | 2.7, 3.2, 3.9 | 9.8, 14.9, 16.4 |
| 9,990 | 1.9, 2.7, 2.8 | 7.0, 10.8, 11.0 |
| 0 | 1.9, 2.1, 2.9 | 7.3, 8.3, 10.8 |

In the profile, the balances cost 0.46 ms per step and the catalog 0.19 ms. The other three were not measured alone, and the
benchmark has no archive. A snapshot still encodes every study's header.
