# Lending turns between studies of one priority

All figures are from `blindtune simulation model` with 2 ticks per epoch. `hospital_week` is the campaign of `hospitals_240.toml`.

## Problem

With equal shares, the three small studies of `hospital_week` ended their searches together at hour 17. The slowest group needs 10.5 h for one confirmation. It had none to train
until then, and three at once afterwards. The median study took 44 to 47 h.

Strict ordering had been [rejected](hospital-confirmations.md#options): a small study took the slots of a higher priority, which was a reported bug.

## Design

The fair queue still decides whose turn it is, and that study pays. It may hand the turn to the study of its own priority with the shortest remaining search (`scheduling/lending.py`).

| Bound | Why |
|---|---|
| Only within one priority | Other priorities keep their shares |
| The borrower has at most 4 whole trainings of search left | Large studies share equally |
| At most as many as the median site gains on the slowest in one | With equal sites no confirmation queues, and the shares stay exact |
| A lender keeps a quarter of its turns | Without that, the large study opened its first trial at hour 27, and would have shown a broken trainer only then |
| It lends at most 4 of its own whole trainings in all | A stream of small studies would otherwise keep it at a quarter of its share |

## By itself

| | Lending off | On |
|---|---|---|
| `hospital_week`, six new seeds: hours | 67, 76, 78, 64, 65, 86 | 64, 76, 61, 65, 64, 69 |
| Median study | 40 h | 33 h |
| Mean end of the large, the medium, the small and the favored studies | 68, 54, 33, 43 h | 59, 44, 24, 36 h |
| Median time to target, over all studies; studies that reach it | **13 h**; 33 of 48 | 28 h; 31 |
| Mean regret | **0.089** | 0.095 (+0.006 +- 0.003) |
| The slowest tenth's share of the results' cohorts | **0.86** | 0.83 |
| The same campaign with equal priorities, three seeds: end of the large, the medium and the small studies | 73, 56, 31 h | 75, 56, 21 h |
| There, the large study's share of the first day | 12% | 3% |
| `hospitals_71.toml`, 20 seeds: hours; median study | 59.5; 34 h | 58.4; 31 h |
| There, time to target; regret | 21 h; 0.109 | 25 h; 0.110 (+0.001 +- 0.002) |

With studies of 400 to 2,000 trials, the first day's shares are 12 to 13% and 25%, as the priorities say, with and without lending. With equal priorities they are 14 to 15%.

On the tuning seeds, the median study took 31 h without the last three bounds, and 32 h with them and other changes.

## Costs

A lender's first good result comes about 10 h later. A borrower has 5 to 7 evaluations open instead of 1 to 3, so its proposals rest on fewer releases, which may explain the regret.
Lending only to a study with fewer than 4 open evaluations halved that number, but left the regret unchanged (-0.000 +- 0.002 over 11 seeds), and gave 71 h and a median of 36 h
against 68 h and 32 h. So that guess is probably wrong, and the limit was rejected. It is one more condition in `choose_borrower`: `study.progress.open_count < 4`.

The median stays above the goal of 30 h. Four studies must pass the slowest groups, which start at hour 4, need 5 to 10 h for each, and lose part of a night.
