"""A preparation on lossy links can take several retransmission timeouts, so more are spare."""

import pytest

from tests.virtual.support import build_cluster, create_study, run_without_failures


@pytest.mark.parametrize(("lossy_count", "expected_count"), [(0, 4), (1, 4), (5, 12)])
def test_the_pool_grows_only_if_a_quorum_needs_lossy_sites(lossy_count, expected_count):
    fields = {"site_count": 5, "minimum_cohort_size": 4, "training_seconds": (20.0,) * 5}
    cluster = build_cluster(create_study(1, seconds_per_epoch=20.0), latency=0.3, **fields)
    prepared_counts = []

    def report_loss():
        cluster.find_leader().core.sites.barriers.lossy_count = lossy_count

    def count_prepared_rounds():
        prepared_counts.append(cluster.find_leader().core._engine.count_prepared_rounds())

    cluster.loop.call_later(5.0, report_loss)
    cluster.loop.call_later(15.0, count_prepared_rounds)
    run_without_failures(cluster)
    assert prepared_counts == [expected_count]
