# No preemption for a queued evaluation

## Problem

In seed 7005629, the K-th site of an evaluation is a replacement. Its only slot has a training that takes 100 times as long as predicted, so the evaluation expires in its queue.

## Attempt

[`replacement_preempts.patch`](../../experiments/replacement_preempts.patch) needs no prediction. Once a replacement has waited for half of the time to its deadline, the site stops its oldest training, and queues it again.

That seed's first two evaluations both need the site, and have deadlines of 17 s. Of those, this many are released:

| The site needs | Without preemption | With it |
|---|---|---|
| 50 s for its first training, and 0.5 s for later ones | 0 | **2** |
| 5, 12 or 14 s for the first one | 2 | 2 |
| 5 s for each | 2 | 2 |
| 12 or 14 s for each | **1** | 0 |
| 50 s for each | 0 | 0 |

In 300 new seeds with limited slots, slow trainings and a fault of sites, it changed four runs, which abandoned 22 evaluations with and without it.

## Decision

It was not taken. When it preempts, the site has seen the same in the first row as in the fourth: one training that has not ended. So whatever saves the first row discards a training that would have met its deadline in the fourth.
The gain also needs a training that is fast when repeated, whereas slow settings or a slow machine stay slow.

Only a training that can be suspended would avoid that loss, and a trainer has no such interface. `test_a_slow_training_costs_no_queued_evaluation_its_deadline` stays an expected failure.
