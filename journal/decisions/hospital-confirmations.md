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

## Next

1. The tail is one training at the slowest site. Only an earlier start of the last confirmation shortens it.
2. A confirmation that awaits a long outage can meet the next night, and lose the sites that had finished. Learning each site's outage hours would avoid that.
