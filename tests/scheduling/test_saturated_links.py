"""The fixed bytes of a round fill the links of 48 sites, whose shares are not packed."""

import pytest

from tests.scheduling.support import build_fault
from tests.scheduling.test_last_attempts import build_campaign

MEGABITS_PER_SECOND, DURATION_SECONDS = 0.06, 45
# What an offer, its plan and its decision cost a downlink, from `benchmarks.aggregation links`.
EVALUATION_BYTES = 22.2


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture(scope="module")
def result():
    fault = build_fault("degrade_links", 0, megabits_per_second=MEGABITS_PER_SECOND)
    return build_campaign(48, DURATION_SECONDS, 8000, [fault], 0.05).run_campaign()


@expect_failure("the escrows of the mask layers delay the rounds beyond deadlines of 12 s")
def test_saturated_links_cost_no_evaluation_its_deadline(result):
    assert result.abandoned_count == 0


@expect_failure("the window shrinks, but the rounds stay as frequent")
def test_releases_get_half_of_a_saturated_link(result):
    link_bytes = MEGABITS_PER_SECOND * 1e6 / 8 * DURATION_SECONDS
    assert result.state.release_count * EVALUATION_BYTES >= link_bytes / 2
