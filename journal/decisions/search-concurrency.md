# How many trials to keep open

The method and the meaning of the percentages are in [search-surrogate.md](search-surrogate.md).

With 400 trials open, half of a 5,000-trial study starts before much is known about the last rung. The guess
was that holding trials back would spend them better. Both options ran on 2,500 trials with a limit of 200.

| Option | Early | Middle | Late | Duration | Runs, standard errors |
|---|---|---|---|---|---|
| Ramp: 50 open, plus one per four first-rung releases | +32 | +21 | +9 | +12 | 240; 5, 8, 9 |
| Taper: at most half of the remaining trials open, at least 30 | -3 | +2 | -8 | +11 | the same |
| The same taper, in an earlier sweep | 0 | 0 | +1 | +12 | 160; 5, 7, 10 |

The guess was wrong. The ramp is worse at every time: the first, random trials are the global sample that
finds basins and cliffs, and they are what the model waits for. The taper only lengthens the study.
Only the [final trial](search-final-trial.md) is therefore ever deferred. The switches `ramp` and `taper` are in
commit `950b3c3`.

## Exploitation at the end

The best region's share of the proposals grows during the study, and the last batch includes the best center.
A larger share (60-90% instead of 30-60%) gave -2, -10, -6 at 100 trials (480 runs; 3, 4, 4). At 2,500 trials a
constant 60% instead of 25-50% gave -7, +5, +9 (240 runs; 4, 6, 8). The share was 35-70%, and is now 55-70%.

## A cost

A 5,000-trial study takes 233 s, against the baseline's 188 s. It uses its whole promotion quota (15,007 epochs
against 13,885) and probably promotes more slow configurations, since the search does not see training times. Average
decisions per second fall accordingly. A rate of 1/4 would shorten a study by 21%, for 17% more final regret.
