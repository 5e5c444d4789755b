"""The fixed durations on which P3 and P4 rest, in seconds. None of them is an estimate."""

# A site calls a trainer for an evaluation only this long after a granted request for a lease.
LEASE_SECONDS = 15.0
# A leader counts a lease as expired after this time.
LEASE_EXPIRY_SECONDS = LEASE_SECONDS + 0.5
# Linux lets a time daemon change the rate of the monotonic clocks by up to this fraction.
MAX_SLEW_RATE = 0.1
# A replica's bound on the log's time uses the records of this interval before the latest one.
BOUND_RENEWAL_SECONDS = 1.0
# A trainer's process calls it at most this long after the agent's check of the lease.
_CALL_DELAY_SECONDS = 0.4
# By a site's clock. It ends first even if that is slewed back, and each leader's clock forward.
SITE_LEASE_SECONDS = (
    (LEASE_EXPIRY_SECONDS - MAX_SLEW_RATE * BOUND_RENEWAL_SECONDS)
    * (1 - MAX_SLEW_RATE)
    / (1 + MAX_SLEW_RATE)
) - _CALL_DELAY_SECONDS
# The longest interval of barriers. Their answers carry the requests.
HEARTBEAT_SECONDS = 2.0
# Detecting a silently cut leader, an election, and the new leader's first steps.
_FAILOVER_SECONDS = 8.0
# A handshake, a preparation and a round.
_CLOSING_ROUND_TRIPS = 5
_LINK_SECONDS_PER_SITE = 0.004


def compute_closing_seconds(
    site_count: int, round_trip_seconds: float, deadline_base_seconds: float
) -> float:
    """Return the length of the closing window: the end of a deadline, with no optional waiting."""
    seconds = _FAILOVER_SECONDS + _CLOSING_ROUND_TRIPS * round_trip_seconds
    return min(seconds + _LINK_SECONDS_PER_SITE * site_count, deadline_base_seconds)
