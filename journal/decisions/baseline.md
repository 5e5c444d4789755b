# The baseline

**Commit `f54e3e9`** is the first that completes `scenarios/consortium.toml`: 40 studies, 200,000
trials, 240 site processes, 3 replicas, 2 Mbit/s, 600 ms, 5% dropouts. Later work is measured
against it.

    blindtune simulate scenarios/consortium.toml --output-directory output/consortium

## First complete run

One run on a 32-core machine that other jobs kept at a load average of 100 to 200, so the sites got
about 10 cores. These figures show that it works, and are no basis for a ratio. Runs on an idle
machine are in [campaign-benchmarks.md](campaign-benchmarks.md).

| Figure | Value |
|---|---|
| Duration | 446 s, of which the last 1% of the trials took 140 s |
| Time to target (regret 0.02) | median 247 s; 27 of 40 studies reached it |
| Final regret | median 0.0157 |
| Decisions | 295,681; 663/s on average, 1,639/s at peak |
| Decision latency | p50 8.95 s, p99 17.4 s |
| CPU | leader 272 s, its 6 workers 435 s, a site at most 16.9 s |
| Bytes per site | 40.4 MB in both directions, 137 per decision |
| Abandoned, fallback releases | 12, 974 |

## The commit before it

It did not finish. Admission raised the trial rate by 5% and cut it by 20% whenever the round trip
was 0.4 s above its recent minimum. Busy processors kept the delay above that whatever the rate, so
the rate fell to its floor of 20 trials a second. The baseline sets the rate as a function of the
delay, with no memory, and also makes rounds rarer as the delay grows.
