# A winner that was trained later lacked its study's metrics

**Found by:** a tester (a model), as bug 215.

**How it showed:** `site report` at a site that had been offline omitted `latency_ms`, and showed `sensitivity` at another specificity than the study's.

**Cause:** The training used the policy's metrics, because the policy can have dropped one of the study's.

**Fix:** It uses those of the study's metrics that the policy still has, and the policy's only if none remains.

**Cost:** None.

**Tests:** `test_a_winner_that_is_trained_later_has_the_metrics_of_its_study`.
