"""Sealed shares still count after the leader has turned to the separate requests."""

from blindtune.protocol import messages
from tests.virtual.support import build_cluster, create_study, run_without_failures


def test_sealed_shares_that_follow_the_separate_requests_release_the_round():
    """Each site's sealed shares arrive in place of its `Confirm`, so nothing else can finish it."""
    cluster, delayed_shares = build_cluster(create_study(2), time_limit_seconds=60.0), {}

    def delay_sealed_shares(site_index, message):
        if isinstance(message, messages.SealedShares):
            delayed_shares[site_index, message.round_id] = message
            return None
        if isinstance(message, messages.Confirm):
            return delayed_shares.get((site_index, message.round_id))
        return message

    cluster.network.intercept_message = delay_sealed_shares
    counts = run_without_failures(cluster).counts
    assert delayed_shares and (counts["study_completed"], counts["abandoned"]) == (1, 0)
