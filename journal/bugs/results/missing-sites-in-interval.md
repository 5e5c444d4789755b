# The interval treated late sites as random dropouts

**Found by:** an independent tester of the results (a model).

**How it showed:** [0.797, 0.802] for a true 0.640. At 240 sites, 111 of 160 intervals covered, and every examined miss was optimistic.

**Cause:** Missing groups were filled in from offsets at low rungs and other settings. The log did not say why a site was missing.

**Fix:** With each plan of a confirmation, the leader logs the sites that were still training it, had failed or had declined. The intervals
of the score, the gain and the reported metrics allow for any value in their groups. The model covers only groups that finished and then
dropped out. If fewer than three releases have such a group, or fewer than three lack it, its offset has the variance of a uniform score.

**What lost:** Any score at every missing site, which needs no record. It was not built: 5% dropouts remove about a seventh of the groups,
so no gain below about 0.14 could show.

**Cost:** One log record per round with confirmations. The width grows by the unfinished groups' share of the range. Confirmations that an
earlier release logged have no such record, so all their missing sites count as unfinished.

**Test:** `test_a_late_site_widens_the_interval_by_its_group`, `test_a_site_that_loses_its_report_is_a_dropout`.

## Measurements

`late_sites` has 120 studies of 40 trials at 40 sites with 5% dropouts, on four objectives that were written after the fix. The slowest
tenth takes 40 times as long, misses every confirmation, and after epoch 9 diverges or loses 0.1 to 0.4. Half of the studies minimize.

| Campaign | Before: covered, median width | After |
|---|---|---|
| `late_sites`, real processes, seed 7 | 6 of 120, 0.031 | 118 of 120, 0.128 |
| The same, seed 8 | not run | 117 of 120, 0.136 |
| The reference campaign at 240 sites, in virtual time | 40 of 40, 0.0047 | 40 of 40, 0.0048 |

Both runs of seed 7 shared four cores with two other jobs. The one after the fix abandoned 28 evaluations in its first 22 s, which breaks P4.

## A second measurement

`blindtune simulate scenarios/benchmarks/late_sites.toml` has the same design, with objectives that were written anew, on real processes.

| Variant | 0.3.0: covered, median width | After the later fixes of the result |
|---|---|---|
| As committed, seed 1 | 27 of 120, 0.035 | 119 of 120, 0.146 |
| The same, under less load, with 8 abandoned evaluations | | 117 of 120, 0.132 |
| `seconds_per_epoch = 0.1` and `deadline_base_seconds = 10`, seed 1 | 106 of 120, 0.125 | 119 of 120, 0.128 |
| The same, seed 2 | not run | 115 of 120, 0.128 |

With the longer epochs, the late sites are in hardly any release, which 0.3.0 already allowed for. The run with the width of 0.146 shared eight cores with
about 60 runnable threads, and abandoned 14,136 evaluations, which breaks P4. Two more runs under such load were stopped before they ended.
