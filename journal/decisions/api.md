# The API, client and dashboard

## Problem

Researchers may use any replica's address, and must see their own changes. The API shares the
leader's event loop with the round engine, so a handler should not block it for more than about
20 ms. No call that a person waits for may take a second at 40 studies of 5,000 trials.

## Reads on followers

These options were compared on paper. Only the last was built.

| Option | Consequence |
|---|---|
| Forward every read | All analysis and exports run on the leader |
| The client sends the last log index that it saw | No extra round trip, but a new CLI process or `curl` has seen none, and an isolated follower answers for ever |
| **The follower asks the leader for its index, and applies up to it** | One round trip between replicas. Clients are stateless. Without a leader, reads need `Blindtune-Allow-Stale`. |

The first version had a race. A deposed leader reloads an older snapshot, and a read that was
waiting for the state would have answered from it. The dispatcher now checks the leadership again
after the handler.

Two gaps remain. A leader that is cut off answers reads until its lease expires. And requests carry
no sequence number, so a `pause` that a frozen follower forwards late can follow the `resume` that
the same user sent afterwards.

The log downloads in pages, and the client assembles the SQLite file. A copy on the server would
need the log's size in free disk there, and would start again after a failover.

## Latency

`uv run python -m benchmarks.api_latency`: milliseconds, median (maximum) of 5, through a follower.
The production API and state run on a synthetic log in memory, so changes exclude the etcd append,
and no round engine competes. The machine had 32 shared cores at a load average of 50 to 175.
*Small* is 12 sites and 270 closed evaluations. *Full* is 240 sites, 40 studies, and 274,160 closed
and 16,000 open evaluations. *Stall* is the event loop's delay on the full campaign.

*Live* is a separate run against real replicas: `blindtune simulate` with 3 replicas, 60 sites,
7 studies, 14,000 closed evaluations and about 300 decisions a second, at a load average near 200.

| Call | Small | Full | Stall | Live |
|---|---|---|---|---|
| `get_status` | 7 (9) | 4 (9) | 1 (3) | 31 (44) |
| `list_studies` | 8 (8) | 28 (36) | 10 (13) | 31 (64) |
| `get_study` | 5 (5) | 2 (4) | 0 (0) | 11 (46) |
| `list_recommendations` | 5 (7) | 3 (7) | 0 (5) | 9 (58) |
| `get_analysis` | 14 (16) | 28 (164) | 5 (129) | 52 (75) |
| `list_sites` | 4 (4) | 3 (6) | 0 (4) | 29 (58) |
| `/replicas`, new connection | 20 (37) | 14 (34) | 4 (5) | 47 (55) |
| `/evaluations`, new connection | 22 (34) | 26 (34) | 6 (12) | 60 (90) |
| `/metrics`, new connection | 18 (20) | 27 (29) | 12 (16) | 22 (27) |
| `/readyz`, new connection | 15 (16) | 11 (17) | 3 (9) | 20 (23) |
| `download_evaluations`, one study | 8 (10) | 12 (33) | 2 (19) | 45 (57) |
| The same, all studies | 23 (26) | 719 (806) | 7 (10) | 241 (376) |
| `download_log` | 19 (24) | 614 (677) | 7 (20) | 269 (449) |
| `create_study` | 9 (14) | 14 (20) | 4 (4) | |
| `pause_study`, `resume_study`, `cancel_study` | 4 to 5 (9) | 6 (9) | 2 (5) | 52 (88) for pause and resume |
| `enqueue_trials`, 500 configurations | 25 (26) | 24 (30) | 12 (14) | |
| `blindtune status` | 680 (705) | 700 (718) | 9 (10) | |
| `blindtune status --sites` | 689 (699) | 836 (903) | 6 (8) | |
| `blindtune dashboard` | 625 (663) | 602 (750) | 3 (6) | |
| `blindtune study list` | 663 (747) | 779 (828) | 9 (12) | |
| `study show`, `create`, `pause`, `resume`, `enqueue`, `cancel` | 532 to 704 (738) | 625 to 730 (818) | 5 (12) | |
| `study export`, CSV | 700 (729) | 1,028 (1,035) | 4 (9) | |
| `study export`, JSON | 579 (716) | 844 (963) | 5 (10) | |
| `study export`, Optuna journal | 933 (967) | 8,460 (8,967) | 7 (18) | |
| `blindtune export-log` | 642 (712) | 1,163 (1,312) | 4 (4) | |
| Dashboard, from reload to paint: studies | 194 (270) | 195 (219) | 6 (7) | |
| One study | 210 (315) | 242 (263) | 9 (14) | |
| Consortium | 179 (257) | 309 (321) | 9 (10) | |

The synthetic log has no signatures or escrows, so a real log is several times larger.

**The 129 ms stall** is a full garbage collection, which the analysis's allocations trigger: in a
repeat, `gc.callbacks` timed one at 91 ms during a 92 ms stall. Most of it is spent on imported
modules. With `gc.freeze()` after the imports, a full collection took 16 ms, and the longest stall
of `get_analysis` was 3 ms.

**A command's time is its imports**, mostly aiohttp (0.25 s), NumPy and Typer (0.09 s each). The
first benchmark had medians of 0.8 to 1.4 s, which missed the target. Imports alone, in seconds,
alternating, minimum / median / maximum of 9:

| Variant | Time |
|---|---|
| Plain | 0.84 / 0.95 / 1.08 |
| `gc.freeze()` afterwards, which spares the collection at exit | 0.63 / 0.73 / 0.98 |
| **Also `gc.disable()` during the imports** | 0.47 / 0.66 / 1.00 |

Without bytecode (uv with `PYTHONDONTWRITEBYTECODE`), imports took 1.2 s against 0.7 s. uv's
`compile-bytecode` project setting fixed that, but added 0.5 s to every `uv run`, so `scripts/test`
passes the flag instead. One OpenBLAS thread cut CPU time from 2.2 to 0.6 s, but not wall time.

## Importance of settings

The first estimator was an unweighted additive model of first-rung ranks. It passed its synthetic
tests, but on a real run its bars were suspiciously equal. The reference here is the same model on
10,000 uniform, noise-free configurations. The error is the total variation distance from it, as a
mean over 7 studies of 300 to 5,000 trials.

| Estimator | Tuning run | New seeds |
|---|---|---|
| Equal shares, as a baseline | 0.52 | 0.61 |
| Unweighted, all trials | 0.53 | 0.46 |
| Unweighted, each effect's variance over equal bins | 0.54 | |
| Only the first 128 / 256 / 400 trials | 0.21 / 0.19 / 0.23 | |
| Inverse kernel density, bandwidth 0.05 / 0.08 / 0.11 / 0.15 | 0.20 / 0.14 / 0.20 / 0.29 | |
| Inverse marginal densities, tempered to 1 / 2 / **3** settings | 0.38 / 0.21 / **0.17** | **0.26** |

The unweighted estimate was no better than equal shares: most trials sit near the optimum, where
the search has narrowed each setting until all have similar effects. The best prefix depends on the
study's concurrency (256 trials gave 0.52 on the 300-trial study). The kernel is sensitive to its
bandwidth and needs pairwise distances. Marginal densities are linear in the trials, and won.

They are worse on one study of the new seeds, the one with conditional settings: 0.45 against 0.13
unweighted. Two guesses at the cause were wrong. Giving inactive settings a density of 1 changed it
by 0.02, and was dropped. Crediting a setting's activation to its parent changed it as little, but
stayed, because it is the right attribution. The guide calls the importance a rough guide.

## Dashboard

It is plain ES modules and SVG: no build step, and no library that needs inline styles or HTML
strings, so the policy can require Trusted Types and allow none. The server reduces a study to at
most about 380 trials, 600 releases and 200 recommendations, so drawing does not grow with the
study. Samples have a power-of-two stride, which keeps the same lines on screen between refreshes.

`docs/images/dashboard.png` shows `scenarios/quickstart.toml`, with a slower second study.

## Two hundred clients

A tester got 21 calls/s from 200 clients on two saturated cores. The mix was not recorded. Listing 40 running studies reproduces it, with 19 calls/s.

A view took 2.7 ms per study, not the 0.1 ms that its docstring claimed: the end-time fit 26%, a sort of all open evaluations 18%, the check for saturated scores 16%.
Each request also confirmed the leadership by itself, and each request at a follower polled the state every 5 ms.

| Option | Consequence |
|---|---|
| Cache answers for a second | A read would miss a completed change |
| Cache by log index | Exact, but the index changes over 20 times a second in a busy campaign. It would only flatter a benchmark on a stored log |
| **Requests share the next call that starts** | Still linearizable, and it gains more as the load grows |
| **Cache by a study's own version** | A quiet study costs 0.1 ms. The wait reason is always computed anew |

`benchmarks/api_load.py` has closed-loop clients, Zipf's law over the studies, and a writer that checks that each replica's next read has its change.
*Live* is `scenarios/benchmarks/api_load.toml`: 3 replicas, etcd and 8 sites share two cores, with about 290 decisions a second. Old and new ran alternately, for 12 s each.

| Calls per second | Before | After |
|---|---|---|
| Live, mixed reads | 45, 57, 35; about half of the calls timed out | 276, 255, 203; no error |
| Live, listings | 9, 6, 2; over 80% timed out | 292, 326, 197; no error |
| One replica on a stored log of 40 studies, one run: mixed; listings; one study | 74; 19; 295 | 699; 1,586; 2,454 |

Single live runs of mixed reads, as the changes were added:

| Change | Calls per second | Errors in 10 to 20 s |
|---|---|---|
| Shared handlers and leadership checks, and the caches | 76 | 308 |
| A follower's waiters also share the wait for the leader's entry | 78 and 220 | 567 and 104 |
| Followers share forwarded reads, and the user table is read only after a change | 288 | 0 |

**A wrong guess.** The errors looked like followers that fell behind the log. They were timeouts of the leader: each forwarded request took a connection of its own, a timeout
closed it, and the replacements' handshakes showed in the leader's profile. The stored log, with one replica, showed none of this.

Mixed reads gained only 5 to 6 times. The rest is the analysis of studies that change every second, 35 ms each and half of that for the importances, and the wait for the busy leader's commits.

Medians of 5 in milliseconds, at a load average of 35. *Full* has 40 studies of 5,000 trials, and failures at 5% of the sites in every trial of one.

| Call | Small | Full |
|---|---|---|
| `list_failures`; with 5,000 evaluations | 10; 19 | 20; 89 |
| `list_quotas`; `set_quota` | 5; 23 | 8; 32 |
| `list_studies`; `get_analysis`, and its first call | 11; 24 and 70 | 76; 15 and 267 |
| `blindtune study failures`; `quota list`; `quota set` | 736; 839; 796 | 591; 535; 565 |

## Reusing estimates

The profile of a live replica had 20 to 32% of its samples in study views, and 6 to 10% in analyses, not the other way round as assumed above. Every busy study changes several times a second, so the cache by version rarely hit.

| Option | Consequence |
|---|---|
| Let a whole view or analysis lag | Counts and curves would miss a completed change. Rejected as before |
| **Keep only the estimates of a running study** | The end time is up to 10 s old, and the importances are fitted again once the releases have grown by 6 to 12%. Each command, phase and recommendation shows at once, and other states are exact |

| CPU milliseconds per changed study of 700 trials, in one process | Before | After, while the estimates are reused |
|---|---|---|
| View | 2.0 | 0.38 |
| Analysis | 16.7 | 6.8 |
| Recommendations | 1.35 | 0.78 |

Those figures include smaller changes that were not measured apart: no search for enqueued trials where none exist, whole columns in the curves, and a dot product in the fit.

**The benchmark was wrong.** Opening 200 connections blocked its own process for 4 to 11 s, which outlasted the warm-up, so the rates above are too low. The warm-up now starts after 200 answers.
Mixed reads, in calls per second, with everything on two cores of an otherwise idle virtual machine, alternately:

| Old | Its runs | This change | Ratio of the medians |
|---|---|---|---|
| 7b79b32c, before all of this work, with the faulty benchmark | 86, 40, 53 | 330, 307, 464 | 6.2 |
| The same, with the corrected one. About 40 calls a second timed out | 72, 52, 66 | 369, 419, 443, without an error | **6.3** |
| 0fd4a7f7, before this change. The host was busier | 321, 207, 218 | 408, 243, 166 | 1.1, within the noise |

**The goal of 10 times is missed, and this change's gain in throughput is not established.** A saturated replica repeats a shared listing as soon as the last one ends, so a cheaper listing shortens the wait and frees less CPU time.
Views and analyses still have 30 to 40% of a replica's samples. Removing them entirely would not give another factor of 1.6, because the replicas are only half of the load on those two cores: the rest is the campaign, etcd and the clients.

## Stalls

Medians of 3 in milliseconds, from `benchmarks.api_latency` at a load average of 80, with one replica. The new studies have 20 settings of 256 values, and three running ones have 63 conditions each.

| Call | Small | Full | Stall on the full campaign |
|---|---|---|---|
| `get_workload` | 612 | 589 | **240** |
| `forecast_noise` | 67 | 64 | 24 |
| `request_evaluation`; `GET /requests`; `finish_study` | 12; 21; 39 | 30; 33; 52 | 7; 9; 5 |
| `accept_result`; `confirm_study` | 12; 14 | 24; 26 | 3; 3 |
| `upload_model`, 20 MB | 574 | 764 | 7 |
| `list_failures`; with 5,000 evaluations | 6; 8 | 32; 172 | 2; 21 |
| `list_quotas`; `set_quota` | 2; 10 | 4; 25 | 1; 4 |
| `list_studies`; `get_analysis` | 4; 9 | 53; 24 | 4; 6 |
| `study failures`, `evaluate`, `finish`, `quota`, `plan --no-duration`, `model upload` | 857 to 1,281 | 814 to 1,811 | 5 to 23 |

No call grows badly with the campaign. The worst gaps were two stalls of the leader's event loop:

- `get_workload` copied each running study's spec, which validates its search space again. That now runs in a thread: a stall of 13 ms instead of 247, on the small campaign.
- A listing of 200 running studies yielded after every 10 ms, but for only one iteration of the loop, and a message needs about five. With a pause of 2 ms, the stall is 12 to 23 ms instead of 60 to 64, and the listing takes 304 to 463 ms instead of 226 to 333. The machine's load differed between those runs.

Creating a study with 63 conditions still stalls the loop for 220 ms, and enqueuing 1,000 trials for 92 ms. The routes for jobs and `model download` were not timed here.

## What bounds the mixed reads

On another machine, at 95f3df0d, mixed reads reached 474 calls/s, and 24c7cdb 91 with 40 timeouts a second. Three further changes were tried, in one or two runs each. None was kept.

| Change | Calls per second |
|---|---|
| An analysis reuses the curves of trials without a new release | 388, 423 |
| That, and a shared check of the leader starts at most 40 ms after the previous one, instead of at its end | 446, 418 |
| **An upper bound:** every listing, view, analysis and recommendation comes from a cache that never expires | 480 |

So the handlers do not set the rate, although they have over 40% of a replica's samples. **The leader's share of the two cores does.** It gets 47% of one core, beside two followers, etcd, the search and the sites.
Even `/healthz` takes 50 to 87 ms there, and every read at a follower waits for one or two of the leader's answers. Reads that skip the leader would be faster, but could miss a completed change.

**Settings without an effect.** In 120 adaptive studies of 30 to 100 trials and one effective setting of eight, 2 gave a share to another setting, and 37 detected the effective one. One of 8 studies on real processes gave a wrong share.

## Against 0.4.0

At 8a04ff66, alternately, seeds 11 to 13, 12 s each, with everything on two cores. The load average was 40 to 60 on 32 cores, and 0.4.0 ran first in each pair.

| Calls per second | 24c7cdb, with about 40 timeouts a second | 8a04ff66, without an error | Ratio of the medians |
|---|---|---|---|
| Listings, which reproduce the reported 21 | 22, 28, 22 | 445, 413, 313 | **19** |
| Mixed reads | 107, 111, 70 | 462, 382, 275 | **3.6** |

Both exceed 10 times the reported 21. **Mixed reads miss 10 times their own former rate.** During them the campaign released 15 to 27% less than beside 0.4.0, whose clients mostly waited for timeouts.

`benchmarks.api_latency` on 40 studies of 5,000 trials, at a load average of 56: every single API call's median is below 0.6 s, and `get_workload` is the slowest. The researcher's commands take 0.4 to 1.1 s, of which the imports are about 0.5 s.
The longest stall is still the creation of a study with 63 conditions, at up to 171 ms. The benchmark's own studies had used up the campaign's budget, so `confirm` was rightly refused; they now have more noise.
