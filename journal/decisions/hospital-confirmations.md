# Confirmations at hospitals, and the order of studies

This continues [hospital-time.md](hospital-time.md). All figures are from `blindtune simulation model` with 2 ticks per epoch. One variant differs by up to 35 h
between seeds, so only rows with the same letter compare, and differences below about 6 h mean little.

## Problem

`hospitals_240.toml` took 75 to 95 h, and intervals were twice as wide as at `24c7cdb` with 71 sites. A chart of each site's trainings showed where the time goes.
The 120 largest sites train everything and idle. The other 120 were busy for 62 to 72 h:

| Work | Hours of those sites |
|---|---|
| The 8 searches | 30 |
| Rivals, at K sites | 7, or 0.9 each |
| Confirmations at every site | 22 to 30, or 2.6 each |
| Idle, mostly during the last confirmation | 13 to 23 |

The slowest site needs 9 to 12 h for one confirmation. So a campaign ends at least that long after its last search, and that site cannot confirm 8 studies in 72 h.

## Design

- **The mates of a dropout count towards K** in an assignment, where a group is under a tenth of K. They were in 78% of the cohorts already, but each assignment
  first took 45 groups, and withdrew the surplus too late.
- **A confirmation awaits absent sites.** An absence is expected to last as long again, so a night is awaited and a site that left days ago is not.
- **A wait is valued by groups, in trainings.** It was valued by sites, relative to the study's age, so late studies waited longest. One missing site costs
  the interval its whole group.
- **An overbooked confirmation opens last, and only if K sites would idle.** That ends the stall, but such a confirmation can lack the overbooked group.
- **A site is late only after half of the deadline.** One that started after a night's outage had cost a repeat of 25 h.
- An assignment is revised when a site leaves or returns, and no longer at every step while it has split groups. A model run takes 95 s instead of 128 s.

## Options

Rows a have the earlier final stage, with 2.3 confirmations per study. The others have the present one, with 1.4.

| | Variant at 240 sites | Hours by seed | Median study | To target | Mean interval |
|---|---|---|---|---|---|
| a | Before | 86, 89, 95, 75 | 49 | 14 | 0.083 |
| a | Only awaiting absent sites, a group worth 1 training | 86, 112, 105 | 54 | 6 | 0.074 |
| a | **Also counting the mates** | 72, 81, 97, 86 | 42 | 8 | 0.058 |
| a | The same, queues of 0.4 trainings | 82, 111, 95, 88 | 56 | 11 | 0.071 |
| a | The same, queues of 2 trainings | 84, 83, 96, 100 | 47 | 7 | 0.063 |
| a | The same, studies in the order of their fair finish times | 74, 86, 99 | 35 | 32 | 0.060 |
| a | The same, a study goes first once half of its trials have started | 87, 88, 99, 86 | 37 | 20 | 0.064 |
| b | A group worth 1 training | 84, 98, 66, 62 | 40 | 15 | 0.050 |
| b | The same, a study goes first for its last 54 epochs | 68, 99, 67, 67 | 39 | 28 | 0.066 |
| c | **The wait grows with the square of all omitted groups' share** | 110, 73, 79, 88 | 50 | 10 | 0.053 |
| c | Each group is worth the square of its own share: 0.45 trainings | 97, 65, 71, 80 | 44 | 9 | 0.076 |
| d | **The square of all omitted groups' share** | 81, 83, 88 | 54 | 8 | 0.053 |
| d | Each group's own square, and the slowest site's training time is free | 80, 81, 112 | 45 | 9 | 0.080 |

Valuing each group alone ends the median study 6 to 9 h sooner, with intervals half as wide again. The intervals decided. `experiments/confirmation_group_value.patch` has it.

**Ordering the studies was rejected.** It is the only change that brings the median study near 30 h, but a small study then takes all slots while one of a higher
priority waits, which was a reported bug, and the time to target doubles or more. `experiments/ending_studies_first.patch` has the mildest variant.
Users who want an order can set priorities.

Training ahead was not built, for the reason in hospital-time.md. Grouping by outage hours exists as the site list's `region`. Scenarios cannot declare one, and
deriving it from their faults would weaken the fault tests.

## Wrong guesses

- **Counting the mates lowers the effective cohort.** It stayed at 141 to 147 sites.
- **A confirmation can be admitted up to 0.8 of its deadline.** Predictions drift, so one mate was withdrawn while the other trained in vain. It stays at 0.6.
- **Waiting longer narrows the intervals at 71 sites.** With every site, they are about 0.045 wide, and in 1 of 15 studies 0.17 to 0.30. That is the result rule's
  width for one confirmation. An omitted group adds 0.065, in a quarter to a half of the studies.

## Costs

An assignment now has almost no spare sites. In 2 of about 55 runs at 240 sites, one evaluation with a deadline of 1 or 2 h was abandoned: the night's outage began just
before its deadline, and no replacement had the time. The earlier scheduler lost one in 2 of about 20 runs, at 71 and 120 sites.

## Results

New seeds. "Before" is the previous scheduler and final stage on other seeds, except at 120 sites, a mix that was not used for tuning.

| | `24c7cdb` | Before | Now | Mean interval, in the same order |
|---|---|---|---|---|
| 240 sites: hours | 157 to 164 | 78 to 106 | 110, 73, 73, 79, 88, 81, 83, 88 | 0.100, 0.063 to 0.083, 0.054 |
| 240 sites: median study | 60 | 47 | 48 and 54, over five and three seeds | |
| 71 sites | 89 to 93 | 57 to 81 | 72, 67, 74 | 0.042, 0.088 to 0.095, **0.052** |
| 24 sites | 53 to 72 | 58 to 70 | 50, 50, 47 | 0.139, 0.118, 0.101 |
| 12 sites | 40 to 42 | 35 to 53 | 39, 36, 40 | 0.077, 0.077, 0.074 |
| 120 sites | | 69, 65, 69 | 68, 51, 61 | -, 0.060, 0.050 |
| 40 studies with 8 slots, one seed | 91 | 92 | 69 | 0.014, 0.036, **0.041** |

At 240 sites the time that was saved went into narrower intervals, and the goals of 72 h and 30 h are missed. With 40 studies, a result with every site has an interval of 0.027,
and two thirds of the results lack the slowest group. At 240 sites the slowest tenth is in 35 to 37% of the releases, as before. At 71 sites it is in 27%, against 38 to 40% on other seeds.
At 12 sites, 7 of 9 intervals covered the score.

The twin with 60 real sites took 410 s on an overloaded machine, against 292 s in the model. Both ran variants of rows c and d.

## Without slot limits

The reference campaign is bound by its `concurrent_trials`, and not by the windows or the pacing: from second 20 to the first fault, all 16,000 evaluations are open. A first rung
takes 4.3 s, of which the release takes 2.7 s. Searches end at about 122 s. The confirmations take 27 to 65 s at the slowest site, and the median study ends at 142 s.
Real processes release fewer evaluations per second than the model's 2,800, which was not traced.

## Groups of 5

They lower the chance that 24 random colluders of 240 surround some site from 18% to 1.7%. The default stays 4, because of their cost:

| | Groups of 4 | Groups of 5 |
|---|---|---|
| `hospitals_240.toml`, three seeds: hours; median study | 110, 73, 73; 50 h | 108, 87, 80; 58 h |
| Reference campaign, one seed: most exposure budget spent | 0.4% | 7.5% |
| The same: release latency at p99; median study | 5.8 s; 142 s | 6.3 s; 144 s |

All the releases with raised split weights fall in the 30 s after 30 sites are cut. Only 70 to 100 sites are then in whole groups, and a plan must keep an effective size of K / 3
after losing its `slack`, so split members get real weight. [A later rule](group-size.md) removed most of that.

## Second pass

`hospital_week` is the campaign of `hospitals_240.toml`. [study-order.md](study-order.md) reverses the rejection of ordering, within bounds, and
[hospital-time.md](hospital-time.md#the-margin-that-was-not-meant-to-apply) has the search's gain. The result rule changed meanwhile, and one second confirmation moves a seed by 15 h,
so rows differ by about 3 h by chance.

An earlier ranking of prototypes, and what became of it:

| Idea | Outcome |
|---|---|
| Await sites that have finished but are absent, instead of repeating the confirmation (9 to 16 h) | Built. It saves 14 to 23 h in about one study of 20. The result rule then stopped repeating for dropouts in large rosters, so it now matters below about 100 sites |
| A seed per site | Adopted by the result rule |
| The winner at K sites beside its rival first | 72.8 h against 72.1 on six seeds. Rejected |
| Shortest study first among equal priorities | The median study ends 7 h sooner |

The value of a group's wait, in `hospital_week`. `24c7cdb` has the slowest tenth in 0.86 of the results' cohorts.

| A group of 4 of 240 is worth | Seeds | Hours | Median study | Mean interval | Slowest tenth |
|---|---|---|---|---|---|
| 0.44 trainings, times the square of the omitted groups | 6 | 68 | 32 | 0.055 | 0.82 |
| 1.2, times that square, and finished sites are awaited more often | 6 | 79 | 37 | 0.049 | 0.88 |
| 1.2 each, with deeper queues | 12 | 69 | 34 | 0.048 | 0.85 |
| 1.2 each, with queues up to 0.75 of the deadline | 12 | 74 | 35 | 0.047 | 0.86 |
| 0.86 each, likewise | 12 | 70 | 33 | 0.051 | 0.83 |
| **1.1 each** | 11 | 68 | 32 | 0.052 | 0.83 |

The square over all omitted groups was dropped: once some sites were gone for days, every further group seemed worth any wait. The value now grows with the square of one group's own share.
The slowest site needs 80 h for the 8 confirmations, so 72 h and the earlier share of 0.86 exclude each other, or nearly.

Further changes, which were not measured apart:

- **No group is omitted for its own training time.** With 40 studies and 8 slots, two thirds of the results had lacked the slowest group, and now 18% do.
- **A superseded confirmation shrinks to K sites.** In about one study of 12, a late release changed the winner within an hour, and the slowest site trained both. If the winner changes back, that costs a third one.
- **An absence is awaited no longer than the search plus four trainings.** At 12 sites a group had been worth 177 trainings, so a study of seconds awaited a stopped site for over a minute.
- **A long confirmation repeats its round rather than lose a site.** A round's dropouts had taken 3% of the groups.
- **A confirmation decides about an absent site at once.** The closing rule had given the site up before the next revision, so outages were often not awaited at all.
- **A lone study's confirmation awaits room at a slow site** while another of its evaluations is open. Admitting queues up to 0.75 of the deadline narrowed the intervals at 71 sites from 0.064 to 0.052, but
  sites were then dropped when a prediction drifted. It applies only to a confirmation that must open.

Not built: postponing a confirmation at the middle sites until the slowest one is nearly done. Only about 1 h of each could be moved, and a postponed site can meet a night.

### Results

New seeds, the same for each commit. "Before" is the start of this pass. With 40 studies, `24c7cdb` ran only the first seed.

| | Hours: `24c7cdb`, before, now | Median study | Mean interval | Regret: `24c7cdb`, now | Slowest tenth in all releases; in the results |
|---|---|---|---|---|---|
| `hospital_week`, 5 seeds | 162, 84, **69** (82, 64, 68, 68, 64) | 60, 47, **32** | 0.095, 0.056, 0.051 | 0.095, 0.097 | 0.34, 0.34; 0.86, 0.84 |
| The same, 6 more | 66 (64, 76, 61, 65, 64, 69) | 33 | 0.052 | 0.095 | 0.35; 0.83 |
| The same, 3 more, some commits later | 63 (62, 65, 62) | 31 | 0.044 | 0.086 | 0.35; 0.84 |
| 71 sites, 7 seeds | 97, 63, **60** | 42, 40, **30** | 0.051, 0.065, 0.059 | 0.106, 0.108 | 0.33, 0.28; 0.91, 0.92 |
| 24 sites, 10 seeds | 55, 52, **47** | 37, 35, **34** | 0.095, 0.096, 0.096 | 0.110, 0.117 | 0.11, 0.11; 0.94, 0.85 |
| 12 sites, 10 seeds | 43, 45, **40** | 32, 35, **29** | 0.080, 0.077, 0.071 | 0.131, 0.124 | 0.32, 0.27; 0.95, 0.95 |
| 40 studies, 3 seeds | 85, -, **63** | 43, -, **30** | 0.014, -, 0.032 | 0.090, 0.097 | 0.18, 0.17; 0.95, 0.95 |

| Rooflines in hours | K distinct sites | Whole groups with dropouts | The slowest site in every result |
|---|---|---|---|
| 240 sites | 32 | 45 | 80 |
| 71 sites | 23 | 33 | 54 |
| 24 sites | 16 | 28 | 38 |
| 12 sites | 16 | 29 | 15 |

Three mixes that were not used for tuning, with three seeds each, shortly before the last fix:

| Mix | Hours: `24c7cdb`, before, now | Median study | Mean interval |
|---|---|---|---|
| 120 sites with 2 slots, the built-in speeds, staggered arrivals, a nightly outage | 60, 46, 47 | 16, 17, 15 | 0.057, 0.030, 0.030 |
| 40 sites with 1 or 3 slots, rungs of 2, 6 and 18 epochs, a nightly outage | 71, 49, 42 | 43, 33, 30 | 0.052, 0.038, 0.054 |
| 160 sites with 1 or 4 slots, K = 96, two studies of 120 trials and two of 20 | 60, 34, 34 | 31, 24, 21 | 0.016, 0.046, 0.037 |

## Next

1. The runs over 72 h have a second complete confirmation in one of the last two studies, or a last one that slips into the third night. The last study arrives at hour 48, and cannot end before about 63.
2. At 24 and 71 sites, one result in 5 to 10 lacks the slowest group, whose queue outlasts the deadline. Starting a confirmation's deadline only when that site starts would end that, and remove the deferral of
   overbooked confirmations. It changes rule 7 and the checker's stalls.
3. Learn each site's outage hours. A confirmation now awaits the first hours of a night, and may give up just before its end.
4. Let a replacement with a short deadline preempt a confirmation, which would end the abandonments at nightfall.
5. Limit a plan's margin to its whole members beyond K / 3 while a retry is possible. That should remove the exposure cost of groups of 5, but changes the abort rate (P4).
   In `hospital_week` they now take 73 h against 72 on four seeds, with intervals of 0.058 against 0.050.
