# A replica's resident size grows by more than 17 kB per ended study (open)

Found by the author of [the archive of ended studies](ended-studies.md) (a model): 140 to 190 kB per study, probably from fragmentation.

The attempt was `malloc_trim(0)` after each snapshot. `million_trials.toml` ran with 120 studies, the random sampler and arrivals every 4 s, once per
version, side by side on shared cores. The values are a minute's mean resident size in MB.

| Trials | 210,000 | 370,000 | 595,000 |
|---|---|---|---|
| Unchanged | 226 | 226 | 229 |
| With `malloc_trim` | 194 | 195 | 202 |

Trimming returns an early peak, but the size still grows, by about 100 kB per study. In the unchanged run that peak probably hides the growth. The
call was not kept.

`tracemalloc` shows 16.5 kB of live objects for an archived study of 30 trials and 12 settings. Its history of recommendations stays in memory too, so a
long study keeps more. `test_an_ended_study_keeps_about_17_kilobytes` shows that part, and is expected to fail. It does not show fragmentation.
