# New offers delayed the last attempts after an outage

**Found** by runs of `scenarios/faults/exactly_k160.toml` with 240 real sites. Three in a row abandoned 39, 2 and 67 evaluations against P4.

**How it showed.** The lost evaluations had 159 results throughout the last outage, and got their K-th from a returning site, about 4 s before their deadline. Their rounds took up to 2.6 s instead of 1.4.

**Cause.** The outage's backlog had just been released, so the studies had room for 15,000 trials. The [demand bound](../../decisions/demand-bound.md) held those offers back while the overdue evaluations awaited a plan,
but stopped counting them *at* the plan. So in the run with 39, 13,000 offers left within a second of the last plans. The leader's steps and the sites' queues then delayed the commits and the shares.

**Fix.** An overdue evaluation counts until its commit, like any other.

[`returns_k160.toml`](../../../experiments/returns_k160.toml) repeats that outage five times. Three runs each, with 240 real sites on machines whose hosts took 5 to 19%:

| | Before | After |
|---|---|---|
| Plan to release of the last attempts, mean | 2.28, 2.14, 2.21 s | 1.67, 1.89, 1.94 s |
| Abandoned against P4 | 12, 0, 17 | 0, 6, 2 |
| Releases in 275 s, of which 150 s are outages | 147,000, 162,000, 162,000 | 152,000, 137,000, 152,000 |

**The rounds are 0.4 s faster, but the losses are too rare to show a gain, and they have not ended.** Two causes remain in those traces:

- The bound admits 64 evaluations at any horizon. Once fewer are overdue, the offers leave, and delay those. Without that allowance, one late evaluation would stop all offers, and an earlier limit of that kind [stalled short deadlines](../../decisions/demand-bound.md#problem).
- Earlier plans had used up the prepared rounds, and the next plan left 2.3 s after the K-th result. [More spare rounds](../../decisions/where-the-time-goes.md) and [a shorter wait](../../decisions/last-attempts.md#the-planners-own-formulas) have lost before.

**Cost.** After such an outage, offers resume about 1 s later: 6% of the releases above. `short_deadline_cuts` and `short_deadline_failover` ran twice each without a violation or a stall, in 137 to 167 s. Of 10,000 new seeds, 74 fail with and without it.
With the fix, one run each of `exactly_k160` and of the reference campaign had no violation or stall. In its first 600 s, `overload` reached 39,950 trials and abandoned 3 evaluations, against 14,196 and 30 beside it; single runs of that file vary widely.

**Wrong guess.** The demand bound had left these evaluations out on purpose, for 1.6% more releases under a slow leader in virtual time.

**Test.** `test_few_offers_leave_between_the_plan_and_the_commit_of_last_attempts`.
