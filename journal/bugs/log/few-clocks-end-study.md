# A few wrong clocks ended a study

Found by an independent tester of the core (a model). Two of twelve sites were two hours ahead and reconnected first. The study reached
`max_seconds` at once. A single replica's own wrong clock did the same.

## Cause

The majority was that of the machines connected so far, it was never checked again, and every jump of the log's time counted as running
time.

## Fix

Only a majority of all replicas and active sites confirms a time or overrules the local clock, and the leader keeps comparing. Jumps are
logged, and count as running time only as their sum between two confirmed times.

Holding the log's time back until it is confirmed was rejected: with K below half of the sites, rounds would be released after their real
deadlines.

The first version started an unconfirmed term at the local time. A tester (a model) showed that one wrong replica then abandoned open evaluations,
although every clock that it read contradicted it. An unconfirmed time now never passes the median of those clocks.

## Cost

While at most half of the machines are connected, an outage of the coordinator of over 60 s does not count towards `max_seconds`.

## Tests

`tests/coordinator/test_clock.py`

## The script's failure under load

The tester's script once failed in its set-up, because a site did not connect within 60 s. That recurred in 1 of 120 starts under `faketime` 0.9.10, with which
Python's `time.sleep` raises `EINVAL`. A training then fails unless it needs no wait for its permission to start. Usually the whole first health check fails,
and the site connects without the trainer. The late site was still starting and stopping runners, probably because one candidate had passed by chance, after
which it probes each of 64 settings. A copy of the script that shifts only `clock_gettime` fails on 0.3.0, and passes with the fix.

**Later.** A [new design](../../decisions/log-time.md) replaced this, and closed what was open.
