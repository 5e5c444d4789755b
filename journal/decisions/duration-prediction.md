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
