"""The numbers that the manual promises. A change of the product's constants loosens no check."""

# docs/explanation-guarantees.md
LEASE_SECONDS = 15.0
# An absent site delays a prune by at most 16 s, of which the leader's step gets 0.5 s.
LEASE_WAIT_SECONDS = 15.5
MIN_EFFECTIVE_FRACTION = 1 / 3
RECONNECT_SECONDS = 10.0

# docs/explanation-threat-model.md
FIXED_POINT_SCALE = 2**24
MIN_SPLIT_WEIGHT = 1 / 1024
# Any K sites at this weight or at 1 have the effective size, by Kantorovich's inequality.
BASE_SPLIT_WEIGHT = 26 / 256
# A trial's values together have at most the precision of this many at the noise floor.
MAX_TRIAL_VALUE_COUNT = 16
UNTRUSTED_BLOCK_COUNT = 16
UNTRUSTED_EXPOSURE_FACTOR = 2.0
UNTRUSTED_EXPOSURE_FRACTION = 0.5

# docs/how-to-plan-budgets.md
MIN_SITE_WEIGHT = 0.1
SITE_WEIGHT_STEP = 0.05

# docs/how-to-run-studies.md
ENQUEUED_ATTEMPT_COUNT = 3
SPARE_REPEAT_COUNT = 2

# docs/explanation-architecture.md
FAILOVER_SECONDS = 8.0


def compute_window_seconds(site_count: int, round_trip_seconds: float) -> float:
    """Return the closing window of a deadline whose `deadline_base_seconds` is at least that."""
    return FAILOVER_SECONDS + 5 * round_trip_seconds + 0.004 * site_count
