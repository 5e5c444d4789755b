# A fixed margin of 1 s made deadlines early

**Found** by the seeds' checker: a third of all failing seeds, such as 10000000013, 10000000019 and 962003022.

**How it showed.** The log's time gained 1.3 to 3 s on the true time, so deadlines passed that much too soon.

**Cause.** The leader assumed that a site's bound lags by at least 1 s, because `Hello` gave its lag in whole seconds, rounded down.
So a new leader with a wrong wall clock added 1 s, and every forward step of under 1 s counted as a pause. These gains added up.

**Fix.** The margin is measured: the time that the sites' reports took, plus the lag that they report. `Hello.lag_deciseconds` is the fastest grant plus the possible drift since the last one, rounded up.
A forward step of over two round trips is checked with the sites, as one of over 1 s always was. Leases still move with every jump.

**Cost.** Such a step delays releases by one round trip. The bound's lag takes a second byte from 12.8 s on.
The margin no longer hides a jump that reached no site before all replicas restarted. The time can then lose that jump's own excess, which is about one round trip.

**Test.** `tests/virtual/test_clock_precision.py`, and seeds 10000000013 and 10000000019 of `test_promises_hold_with_every_feature`.

**Wrong guess.** The sites' upper bound should also cap the followers' slewed clocks. That saved 2 of 11 seeds and was removed: in the traced others, no site had a bound.

**Not fixed.**

| Case | Seeds | Why |
|---|---|---|
| Followers' clocks run 8% fast while every site restarts | 10096100033, 10096100557 | The readings equal those of a wall clock that has stepped back, where the lower time would make releases late |
| Links of 30 to 60 kbit/s, with a step within their delay | 961002312, 961004814, 10096102977 | The sites' bounds cannot refute it |

The first version took any unanswered barrier's age as the reports' delay. It then accepted a step of 5 s after a slow barrier (seed 50), and after an outage of the sites (seed 977000194).
The delay now ends at the step, and at the former margin.
