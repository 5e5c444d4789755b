# The interval of rounds yields to deadlines

## Problem

The interval grows with the square of the sites, to leave the leader's link room: 29 s at 3,000 sites, and 54 s at 4,096. The default deadline is about 23 s. With no fault, 50 of 119
evaluations at 3,000 sites expired between two plans.

## Options

| Option | Verdict |
|---|---|
| Add the interval to the closing window | Needed, so that a long deadline keeps its room for a failover. Alone it changes nothing here: no plan falls inside the deadline. |
| Lengthen deadlines with the roster | Changes what a study's `deadline_base_seconds` means. |
| Cap the interval at a third of the deadline | Six times the rounds at 3,000 sites, also while no evaluation needs them. |
| **Plan early when a ready evaluation has time for just two attempts left** | At most four times the rounds, and only while deadlines need them. It applies from an interval of about 3.5 s, or 1,000 sites. |

The change affects only when the leader plans, which a lying coordinator always chose freely, so P0 and P1 are not involved. The checker's closing window is unchanged.
The longer window lets the leader split groups earlier, so it can spend more exposure, within the sites' budgets.

In virtual time, over 300 s without a fault, with three seeds:

| | 0.4.0 | Now, with the other changes of 0.5.0 |
|---|---|---|
| 3,000 sites: released; abandoned | 59, 93, 80; 54, 39, 45 | 191, 194, 192; 0 |
| 4,096 sites | 34, 30, 38; 37, 35, 30 | 100, 99, 99; 0 |
| Median latency of the releases | 4.2 to 5.7 s | 11 to 14 s |

The evaluations that now wait for a plan were formerly lost. By itself, on another seed, the change took 3,000 sites from 69 and 50 to 193 and 0.

With packed shares, 200 concurrent trials and 200 s, two seeds each at 1,300, 2,000, 3,000 and 4,096 sites abandoned nothing. Neither did one each at 3,000 and 4,096 with 5% dropouts.

The model has no limit on the leader's link. Where that link cannot carry the extra rounds, the barriers are late and plans wait, as before; such a roster needs longer deadlines.
