# Declined offers used up a study's attempts

Found by an independent tester of the cluster (a model). During one outage of all trainers, the leader restarted once. The study completed
within the outage, with an unconfirmed 0.29. Its baseline of about 0.63 was never trained.

**Cause.** A leader learns of a suspended trainer only from a declined offer, and forgets it with its term or the site's connection. It cancels that evaluation,
which counted as one of the three attempts of a confirmation. So it did for repeats, enqueued settings, the baseline's trial, and the checks that get one attempt.

**Fix.** A cancelled trial is no attempt. That cannot become a busy loop: sites that have declined get no further offer until they report the suspension's end, get a refund, or synchronize again.
In the tester's script, the study now waits for the outage's end, and the baseline wins.

**What remains.** A cancelled trial still counts towards `max_epochs`, because the sites that accepted it may have trained it. [A cancelled confirmation does not](../results/declined-evaluations-use-epochs.md).

Tests: `tests/scheduling/test_declined_attempts.py`. The checks with one attempt have no test of their own for this.
