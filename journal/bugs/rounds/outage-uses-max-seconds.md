# An outage uses up `max_seconds`

Found by an independent tester of the clients (a model). With fewer than K sites connected, a study with `max_seconds = 10` completed without an evaluation.

**Cause.** Only a pause and [the wait for another study](queued-study-expires.md) stop a study's clock.

**Why it stays.** The documents of 0.3.0 promise both that an outage never ends a study, and that no trial starts after `max_seconds`, pauses excluded. Take an outage that
outlasts the limit. No behavior both gives the study its trials and keeps the limit. Neither alternative was built.

| Behavior | Consequence |
|---|---|
| Stop the clock while sites are missing | Trials start after `max_seconds`, and a program that waits for the study can wait for ever |
| End only when the sites are back | The same unbounded wait, after which the study still completes without a further trial |
| End at the limit, as now | The outage has ended the study. `extend --max-seconds` continues it, and nothing is lost |

**Test.** `test_a_study_with_max_seconds_outlasts_an_outage` is expected to fail with the longer outage.

**Later.** A [new design](../../decisions/log-time.md) replaced this, and closed what was open.
