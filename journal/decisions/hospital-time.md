# Scheduling by predicted finish time

## Problem

`scenarios/benchmarks/hospitals_240.toml` has 240 hospitals with 1 to 8 slots, speeds 20 times apart, epochs of 5 minutes and nightly
outages. At `24c7cdb` it took 160 to 179 h, with 17% of the slot time useful. Any K distinct sites could do that work in 33 h, and the
roster's groups in 55 h. All figures here are from `blindtune simulation model`, in virtual time.

## Causes

| Cause | Evidence |
|---|---|
| Groups ignored slots, so 87% of them had a member with one slot | The roofline of whole groups is 58 h by speed, and 33 h by speed times slots |
| The roofline ignored dropouts | 3% silent sites break 11.5% of the groups. The 30 largest groups already train everything, so every replacement falls on the 30 smallest: the roofline rises from 55 to 75 h, and from 33 to 46 h |
| An offer needed K sites with room *at once*, counted in trainings | That is a fork-join queue with buffers of 2. One training of 27 epochs blocks a slot as long as 27 first rungs, and with 21 groups blocked nothing opened. Sites with one slot were 51% busy |
| An assignment was final | Work stayed in a slow or blocked queue while other groups idled |
| The slowest site | One confirmation per study takes it 80 h. A campaign is shorter only if that site skips some of them |

So of the factor of 3 above the groups' roofline, 1.36 was dropouts, and 2.2 was queueing, outages and the last confirmations.

## Design

One forecast (`forecast.py`, `training_times.py`) and one choice (`site_choice.py`) serve a new offer, and every later step of an open
evaluation. They replace the count of queued offers, the fixed margin, the replacement rules, the rule of half a deadline, and the factor of 16 for ending studies.

- An evaluation goes to the groups that would finish first, until K results are *expected*.
- Another one opens while the queues delay it by less than one typical training. *Typical* is the second moment over the first of the
  pending durations, so queues are short at the start and deep beside long trainings. The 30 smallest groups are then 90 to 97% busy.
- Confirmations open out of turn. Rivals need only K sites. The winner's goes to every site, unless that site's *queue* is too long.
- With a long deadline, an aborted round is repeated up to 12 times before split members give it a margin.

## Each change by itself

Seed 101, with the final stage of `24c7cdb`, which trained 9 or 10 confirmations. Equal settings differ by about 6 h between seeds or small changes.

| Variant | Hours | Median study | Note |
|---|---|---|---|
| `24c7cdb` | 179 | 67 | |
| Only groups by capacity | 144 | | The design study's figure, for a seed that took 181 h |
| Only the new scheduler | 107 | 51 | Roofline 75 h |
| **Both** | 80 | 40 | Seeds 101 to 105: 80, 72, 68, 80, 68. Roofline 45 h |
| Both, without learned times | 88 | 50 | Twice as many assignment records |
| Both, without free retries | 78 | 41 | They save exposure, not time |

Options that were varied during development. Only rows with the same letter compare, and most are single runs.

| | Option | Hours | Also |
|---|---|---|---|
| a | A whole group is awaited for 3 trainings and a queue's length | 109 | 17% split releases. At night 41 groups are whole, so the slowest sets the pace |
| a | The same with queues twice as deep | 106 | |
| b | It is awaited for 3, 1 or 0 trainings | 82, 89, 84 | Effective cohort 150, 148, 148 |
| b | Complete evaluations add fewer groups, and queues are half as deep | 76 against 89 | 8 open evaluations instead of 14 |
| b | Groups by speed x slots^0.7 | 83 against 89 | Roofline 40 h instead of 35; the slowest tenth is in 32% of the releases instead of 37% |
| c | It is awaited for **1** or 4 trainings (two seeds) | 68, 67 against 82, 84 | Effective cohort 143 against 152 |
| c | Assign as if split members were as good as whole groups | 72 against 68 | Rejected: no gain |
| c | Weigh a site's wait twice as much as its speed | 82 against 68 | Rejected |
| c | Confirmations skip the slowest 10% | 67 against 68 | Intervals of 0.20 instead of 0.08. Rejected |
| d | Rivals stop awaiting spare groups soon after K results | 95 against 92 | Kept: a rival takes 8.9 h instead of 9.4, and `scarce_slots.toml` has 58% useful slot time instead of 55%. Both are within the noise |
| d | Confirmations open out of turn (two seeds, new final stage) | 95, 79 against 95, 77 | Median study 38 h against 46 h |
| d | 1% of the sites is worth 3% or **8%** of a study's time (two and three seeds) | 87 against 92 | Mean interval 0.084 against 0.070 |

Training ahead on idle slots was not built: the idle slots belong to the groups that already train everything.

## Wrong guesses

- **Deeper queues help.** Beyond one typical training they only add latency: the bottleneck groups are busy already.
- **A withdrawn training is a dropout.** It looks like one in `Ready.running_ids`. The site could then not be assigned again, and evaluations were abandoned.
- **A ratio is enough hysteresis.** Waits change by whole trainings, so near ties changed an assignment 13 times. A switch must now also save half a training.
- **Sites know the deadlines.** They learned one only with a changed assignment, so a later confirmation overtook an earlier one.
- **A site that is predicted to be late can be withdrawn from a confirmation.** The result rule needs to see it time out.
- **K ready sites need no margin.** One that reports results and never submits caused rounds without end. Such an evaluation now gets a margin.

## Costs

Split members have almost no weight, so the effective cohort is about 145 sites instead of 158. An evaluation logs 6 assignments instead of 1.5, and needs 1.5 rounds
instead of 1.0. Small studies no longer end one by one: the first ends later than before, and the last sooner.

## Results

With the new final stage, which trains twice as many confirmations. Seeds 104, 105 and 201 to 203 were not used for tuning. The new runs have 2 ticks per epoch and the old ones 5.
They precede the queues' minimum of 4 round trips, which is far below their length here.

| 240 sites, 40 studies | `24c7cdb` | Now |
|---|---|---|
| Hours | 164, 160, 159, 157, 163 | 98, 106, 88, 78, 83 |
| Median study; median time to target | 60 h; 68 h | 47 h; 16 h |
| Studies that reach the target | 27 | 29 |
| Mean regret; covering intervals | 0.093; 40 | 0.090; 40 |
| Interval width, mean and median | 0.100, 0.071 | 0.063, 0.059 |
| The slowest tenth's share of the releases | 36.6% | 36.4% |
| Exposure budget spent | 3.0% at the median site | Under 0.01% on average |
| A study's share of the first 16 h, where its priority gives 25% | 62 to 77% of the first day | 23 to 24% |

The goal of 72 h is missed. The roofline with dropouts is now 53 h, and the slowest site's 74 h. The old scheduler with the new final stage took 177 h for seed 201.

| Three seeds | Hours at `24c7cdb` | Now | Rooflines: groups with dropouts; slowest site | Mean interval, before and now |
|---|---|---|---|---|
| `hospitals_71.toml` | 89, 93, 93 | 62, 61, 61 | 37; 57 | 0.042, **0.088** |
| `hospitals_24.toml` | 72, 53, 53 | 68, 61, 47 | 30; 40 | 0.139, 0.115 |
| `hospitals_12.toml` | 42, 41, 40 | **47, 44, 46** | 34; 14 | 0.077, 0.073 |
| 40 studies at 240 sites with 8 slots, one seed | 91 | 92 | 58; 54 | 0.014, **0.036** |

The last row spent 28% of the median site's exposure budget, and now spends 0.01% on average. With the old final stage, it took 66 h, and the three mixes 51, 50 and 39 h.
The wider intervals come from both changes, which were not separated: confirmations skip sites with long queues, and no longer outlast a night's outage.
One run at 24 sites reported a stall: a confirmation waited for room at overbooked sites. [hospital-confirmations.md](hospital-confirmations.md) continues from here.

Of 363 new deterministic seeds with slot limits, the same 3 broke P4 with the old and an early version of the new scheduler. Seed 5081, with trainings as short as a round trip, was a
regression: over 60 network draws it failed 20 times before and 34 times after. Queues were too short to last until the next offer. A minimum length of 2 round trips gave 22
failures, and one of **4** gave 20. The remaining third is the known gap of partial cuts, and the seed's own draw is still among them. Each of about ten variants moved some
pinned seeds in or out of the known gaps, so that the choice of 4 among them is partly chance.
Counting only sites on prompt links towards a margin was tried too, and its effect was not measured.

A stall, "a deadline started late", was seen twice with 60 real sites. It was [a false alarm of the checker](../bugs/testing/queued-dropout-reported-as-stall.md).

## The margin that was not meant to apply

Counting the trainings per evaluation showed 178 sites where K = 160 and the dropouts need 166. The 120 largest sites train everything anyway, so the others trained 59 instead of 46.
An assignment got a margin of a tenth whenever *one* of its sites needed a third of the deadline, and a slow site with many slots is in nearly every assignment.

| Change, by itself | Effect in `hospital_week` |
|---|---|
| One spare site for each site that leaves no time for a replacement | 170 sites per evaluation. The last search ends at 54 h instead of 60, and the campaign at 70 instead of 74 (six seeds). The effective cohort is 146 instead of 152 |
| An evaluation is stuck only some time after its last training has *ended*, not after its last result | A dropout of the last pending site had added the margin at once. One traced evaluation then waited 50 minutes, into a night's outage, and was abandoned. Not measured apart |
| The margin after 12 aborted rounds is no longer lost when it is requested during a round | The first change exposed that. One evaluation in 1,000 reached its last attempt, which splits every group. With 40 studies, the median site spent 0.5 to 1.6% of its exposure budget, and now 0.01% |
| A complete first rung also awaits the groups that no release of the study has had | Studies with a site that their search never measured: 57% to 35% at 240 sites, 31% to 19% at 71. It costs about 1 h. With short deadlines it broke P4 on three pinned seeds (15 of 36 network draws against 9), so it needs a long one |
| Queues of 0.35 typical trainings | 77 h against 68: idle time rises from 4.6 to 8.3 h. Rejected |
| Queues of 1.6 to 2 | 67 to 69 h, within the noise. Slow groups then get partial evaluations instead of complete ones. Rejected |

Until the last search ends at 53 h, the sites that limit the search spend 26 h on it, 20 h on confirmations, 4 h on dropouts and withdrawn trainings, 2 h on missing checkpoints, and idle for 5 h.
(The confirmations include those after hour 53.)

One campaign in five still abandons an evaluation: the night begins just after its deadline has, and the replacements are training a confirmation, which nothing preempts.

Two reported violations of P4 were the model's: a site had finished before the closing window, and its report waited for the next tick. Modelled sites now report promptly before a deadline.
