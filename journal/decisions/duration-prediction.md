# Predicting a study's duration

## Problem

At real hospitals a study takes days, and `plan` said nothing about time. The goal was to be within 25% in 4 of 5 studies, quickly, beside running studies, and without a second copy of the scheduler.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where does the model run? | On the researcher's machine. `POST /workload` supplies its input | In the coordinator, which has the exact state. That would put the simulation below the coordinator, and let any researcher take a minute of the leader's machine |
| What is shown of a site? | Its slots, and its speed over all studies in steps of 19% | Times per study or trial, which can show a divergence |
| Running studies | A new study with the remaining share of the trials, at the measured time per epoch | |
| Speed | At most 48 sites, as one group from each stratum of capacity. One tick per first rung, and no link delay where that is negligible | Ticks of 3 epochs: 13.5 s instead of 16.2 s, and durations about 30% longer, in one run. Most steps belong to rounds |
| Large studies | The run stops at a fixed cost, and the rest shares its throughput by priority | Fewer and longer trials, which would lengthen the queues that small studies see. Not built |
| The sampler | The study's own | The random one, to save time: it saved 12%, needed more confirmations, and gave a median ratio of 1.29 instead of 1.01 |
| The objective | Four built-in ones, in turn | A smooth one alone. It was unbiased under the former final stage. Under the present one its median ratio was 0.76, with 9 of 21 studies within 25% |

`client` may not import `simulation`, so Python programs call `predict_schedule(client.get_workload(specs))`.

## Results

Ratios are predicted over actual durations. `python -m benchmarks.prediction` draws the consortia. Seeds 0 to 13 and 100 to 117 were used for tuning.

| Reference | Studies within 25% | Ratios |
|---|---|---|
| The model: ten new consortia of 12 to 120 sites, seeds 200 to 202, 210 to 213 and 220 to 222 | 23 of 31, one of them at exactly 0.75 | Median 0.97, deciles 0.70 and 1.23 |
| The model: `hospitals_240`, a new seed | 8 of 8 | 0.78 to 1.05 |
| **Real processes**: its twin of 60 sites with epochs of 0.3 s, on 4 cores of a busy machine | 3 of 8 | 0.23 to 0.98 |
| The same during a test suite's run | 1 of 8 | 0.39 to 0.77 |
| The same on 2 cores, with the former scheduler and a smooth objective | 0 of 8, and 7 of 8 against the twin's model | 0.44 to 0.57 |
| The twin's late study, from the live leader's measurements, in the first and the third run | 0 of 2 | 0.35, 0.70 |

**The goal is missed: narrowly against the model, and by far against real processes.** Three of the benchmark's five objectives, and all of `hospitals_240`'s,
are variants of the generic ones with other seeds. That favors the prediction.

- In the two cases that were traced, the search's end was predicted within 23%, and the error was the final stage's: 5 confirmations instead of 2, or a slower winner. Runs of one study differ by about 19%
  (standard deviation), so even an unbiased prediction would be within 25% only about three times in four.
- Real releases took 0.9 to 1.6 s at the median, against the model's 0.15 s. That is 3 to 5 of the twin's epochs, and would be negligible at a hospital. It is the likely main cause, but no idle machine was measured.
  The late study's 0.23 was not traced. It ran during two outages.
- A nearly finished running study is modelled as a new one with a whole final stage, so its remaining time was up to 4 times too long.
- Slot hours were within 25% at 102 of 108 sites, in three of the new consortia.
- One extrapolation was checked, with the former scheduler: 1,500 trials beside two smaller studies gave 1.31, and slot hours of 1.29 times the actual ones.
- The four runs take 7 to 184 s of CPU time together, and `plan` runs them in parallel. The twin took 36 s on 4 cores.

## With the shorter final stage

Measured again at `6d34bdfb`, after the scheduler and the final stage had changed. The prediction itself is unchanged.

| Reference | Studies within 25% | Ratios |
|---|---|---|
| The model: 28 new consortia, seeds 300 to 313 and 320 to 333 | **54 of 80** | Median 1.02, deciles 0.76 and 1.38. 19 are too long, and 7 too short |
| Real processes: one run of the twin, seed 9201, on a busy machine | 4 of 8 | 0.51 to 0.83 |

**The goal is still missed, and the error against the model is variance.** The logarithm of the ratio has a mean of 0.03 and a standard deviation of 0.25. Removing that mean would give 57 of 80, so no correction was added.
Studies of up to 30 trials have the same deviation as larger ones. Slot hours were within 25% at 1,357 of 1,672 sites, with a median ratio of 1.08.

The guess above, that release latency explains the real runs, does not hold for this one. Its releases took 0.41 s at the median, and the twin's own model agrees with it:

| Seconds, one run each | large | medium | medium | small | small | small | favored | urgent |
|---|---|---|---|---|---|---|---|---|
| Real processes | 326 | 208 | 241 | 64 | 96 | 134 | 186 | 110 |
| The twin's model | 313 | 228 | 201 | 47 | 111 | 111 | 163 | 101 |
| The same without outages | 280 | 208 | 183 | 47 | 231 | 112 | 146 | 66 |
| Predicted | 202 | 174 | 177 | 52 | 77 | 102 | 125 | 56 |

Outages, which the prediction does not know, explain about 10%, and most of the late study's error. The rest was not traced. The 231 s had 8 confirmations, where most studies have 1 or 2.

## Next

Give the model the leader's measured time from a plan to its release. Start a running study in its present phase.

## Three causes of the error

On seeds 400 to 418, with each run's search and confirmations recorded. These seeds guided the changes.

| Variant | Within 25% | The ratio's logarithm: mean, standard deviation | The same deviation between the four runs |
|---|---|---|---|
| Before, with the slowest site in the sample | 42 of 61 | 0.08, 0.21 | 0.16 |
| The lower median alone | 46 of 61 | 0.02, 0.20 | |
| Equal costs for all configurations alone, on the first 15 seeds | 35 of 46 | 0.05, 0.19 | 0.11 |
| **Both** | 38 of 46 | 0.02, 0.19 | |

1. **The generic objectives had their own costs.** Their best settings were slow or fast by chance, and the same four draws served every prediction.
2. **Durations are skewed.** One run in four needs 3 to 8 confirmations, and the mean of the middle two runs included such a run too often.
3. **48 sites were too few.** Without the slowest site, the logarithm's mean was -0.17 in 19 studies at 71 and 120 sites (seeds 430 to 459), and with it 0.02, at 15 of 19 in both.
   At 240 sites its group then was a twelfth of the sample, and dropouts made K depend on it. Two seeds of the hospitals' week had 9 of 16 studies within 25%, and **13 of 16 with all sites**.
   A run takes 43 instead of 23 CPU seconds, because the search and the leader's steps cost more than the sites. So only a consortium above 256 sites is sampled now.

Two guesses were wrong. Removing the outages from the reference changed little: 42 of 61 in both. A reference with 20 ticks an epoch instead of 2 was only 2% shorter, with a standard error of 3%.

**What remains is mostly the study's own variance.** Those two references of one study differ by 0.17, or 0.12 each. The rest is how slowly the winner trains, which nothing shows before the first trial.

## On new seeds

At 02f3774d, seeds 500 to 531, against whole runs of the model: **81 of 97 studies within 25%**, which meets the goal with a standard error of 4 points. Four in five ratios were 0.77 to 1.21. The worst was 0.28.
Slot hours were within 25% at 1,587 of 1,692 sites. One new seed of the hospitals' week had ratios of 0.73 to 1.25, with 6 of 8 clearly within the goal, in 191 CPU seconds.
**Real processes were not measured again**, so their last figure is 4 of 8.
