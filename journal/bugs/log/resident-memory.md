# A replica's resident size grows by more than 17 kB per ended study (partly fixed)

Found by the author of [the archive of ended studies](../../decisions/ended-studies.md) (a model): 140 to 190 kB per study, probably from fragmentation.

The attempt was `malloc_trim(0)` after each snapshot. `million_trials.toml` ran with 120 studies, the random sampler and arrivals every 4 s, once per
version, side by side on shared cores. The values are a minute's mean resident size in MB.

| Trials | 210,000 | 370,000 | 595,000 |
|---|---|---|---|
| Unchanged | 226 | 226 | 229 |
| With `malloc_trim` | 194 | 195 | 202 |

Trimming returns an early peak, but the size still grows, by about 100 kB per study. In the unchanged run that peak probably hides the growth. The
call was not kept.

A second attempt fixed glibc's `MALLOC_MMAP_THRESHOLD_` at 128 KiB, so that large arrays never fragment the heap. The same scenario ran with 2,500
trials per study and arrivals every 3 s, once per version, side by side on shared cores.

| Archived studies | 100 | 205 | 245 | 339 |
|---|---|---|---|---|
| Unchanged | 194 | 206 | 218 | 227 |
| With the fixed threshold | 186 | 190 | 204 | 206 |

The growth fell from 140 to 85 kB per study. Both runs have a step after 205 studies, when they had slowed down; without it, the rates are about 110 and
30 kB. So fragmentation explains much of the growth, but the size still exceeds 17 kB per study. The setting was not kept, because its cost in page
faults at 240 sites was not measured.

A third attempt limited glibc to one arena (`MALLOC_ARENA_MAX=1`), since snapshots and exports allocate on other threads. It ran like the second.

| Archived studies | 96 | 219 | 342 | 465 |
|---|---|---|---|---|
| Unchanged | 188 | 205 | 223 | 240 |
| With one arena | 187 | 205 | 220 | 235 |

That is 141 and 130 kB per study, and neither levels off. The setting was not kept. In a further unchanged run, from 30 to 85 studies, `mallinfo2`
showed the heap's used bytes going from 49 to 46 MB, and its free bytes from 9 to 19 MB. So most of the growth is free memory, not a leak.

`tracemalloc` shows 16.5 kB of live objects for an archived study of 30 trials and 12 settings. Its history of recommendations stays in memory too, so a
long study keeps more. `test_an_ended_study_keeps_about_17_kilobytes` shows that part, and is expected to fail. It does not show fragmentation.

**Later.** The history of recommendations now moves to the archive with the study's tables, and memory keeps the last one. The test had also counted a cache of
constant size, 6 kB for each of its 10 studies. Without that cache, it passes. Fragmentation is unchanged, was not measured again, and is stated as a limitation.
