"""Studies of datasets with common sites share those sites' slots by priority."""

import numpy as np
import pytest

from blindtune.protocol.bitmaps import unpack_rows
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.deterministic.verdict import verify_campaign

SITE_COUNT, SECONDS, TRAINING_SECONDS = 12, 80.0, 2.0


def run_studies(minimum_cohort_size, common_count):
    """The urgent study's dataset has only the first `common_count` sites. Return the history."""
    fields = {"trial_count": 5000, "rung_epochs": (1,), "deadline_base_seconds": 60.0}
    pairs = [[index, index + 1] for index in range(0, SITE_COUNT, 2)]
    scenario = build_scenario(
        site_count=SITE_COUNT,
        minimum_cohort_size=minimum_cohort_size,
        group_size=2,
        training_slots=(1,) * SITE_COUNT,
        training_seconds=(TRAINING_SECONDS,) * SITE_COUNT,
        speed_spread=0.3,
        time_limit_seconds=SECONDS,
        dataset_groups={"mri": pairs[: common_count // 2], "ct": pairs},
        studies=(
            build_study_spec("urgent", dataset="mri", priority=100, **fields),
            build_study_spec("minor", dataset="ct", priority=0.01, **fields),
        ),
    )
    verdict = verify_campaign(VirtualCluster(scenario))
    assert verdict.failures == ["hang: the studies did not end"]
    return verdict.state.history


@pytest.mark.parametrize(("minimum_cohort_size", "common_count"), [(8, 8), (4, 6)])
def test_a_study_with_more_sites_overtakes_no_higher_priority(minimum_cohort_size, common_count):
    history = run_studies(minimum_cohort_size, common_count)
    counts = unpack_rows(history.cohort, SITE_COUNT)[:, :common_count].sum(axis=1)
    assert counts[history.study_index == 1].sum() < 0.25 * counts.sum()


def test_a_study_runs_on_its_other_sites_meanwhile():
    assert np.sum(run_studies(4, 6).study_index == 1) > 0.8 * SECONDS / TRAINING_SECONDS
