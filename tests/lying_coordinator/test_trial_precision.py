"""A trial's rungs and metrics share a seed, so their noise is bounded together."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.privacy.planner import SiteBudget, plan_study
from blindtune.protocol.messages import SiteProfile
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec
from tests.lying_coordinator.coordinator import LyingCoordinator, create_terms
from tests.studies.support import ScriptedCampaign


def is_accepted(**fields):
    coordinator = LyingCoordinator(4, 3, 0)
    terms = replace(create_terms(1, metric="accuracy"), **fields)
    (evaluation_id,) = coordinator.start_trials(1, 1, studies=[terms])
    return evaluation_id in coordinator.sites[0].trainings


@pytest.mark.parametrize(
    ("rung_count", "tracked_count", "reported_count", "noise", "expected"),
    [
        (8, 16, 0, 0.2, False),
        (8, 16, 0, 0.6, True),
        (8, 1, 0, 0.2, True),
        (8, 2, 0, 0.2, False),
        (1, 0, 15, 0.2, True),
        (1, 0, 16, 0.2, False),
        (4, 3, 13, 0.2, False),
    ],
)
def test_sites_bound_a_trials_precision(rung_count, tracked_count, reported_count, noise, expected):
    names = tuple(f"log_loss@{5 + index / 1000:g}" for index in range(16))
    assert expected == is_accepted(
        rung_epochs=tuple(range(1, rung_count + 1)),
        total_noise=(noise,) * rung_count,
        tracked_metrics=names[:tracked_count],
        tracked_noise=((noise,) * rung_count,) * tracked_count,
        reported_metrics=names[:reported_count],
        reported_noise=(noise,) * reported_count,
    )


@pytest.mark.parametrize(("rung_count", "tracked_count", "reported_count"), [(8, 4, 0), (4, 4, 6)])
def test_sites_accept_what_the_planner_chooses(rung_count, tracked_count, reported_count):
    names = [f"log_loss@{5 + index}" for index in range(tracked_count + reported_count)]
    spec = msgspec.convert(
        {
            "name": "study",
            "trainer": "t",
            "search_space": create_terms(0).search_space,
            "metric": "accuracy",
            "rung_epochs": list(range(1, rung_count + 1)),
            "constraints": [f"{name} <= 1" for name in names[:tracked_count]],
            "reported_metrics": names[tracked_count:],
        },
        StudySpec,
    )
    plan = plan_study(spec, [SiteBudget(1e6, 1000, 0.2)] * 4, np.zeros(4, np.int64), 3)
    assert 0.2 < min(plan.total_noise) < 0.4
    assert is_accepted(
        rung_epochs=spec.rung_epochs,
        total_noise=plan.total_noise,
        tracked_metrics=tuple(names[:tracked_count]),
        tracked_noise=plan.tracked_noise,
        reported_metrics=spec.reported_metrics,
        reported_noise=plan.reported_noise,
    )


def test_the_leader_refuses_a_fixed_noise_that_the_sites_would_decline():
    constraints = tuple(f"log_loss@{5 + index} <= 1" for index in range(3))
    fields = {"metric": "accuracy", "rung_epochs": tuple(range(1, 9)), "constraints": constraints}
    with pytest.raises(InputError, match=r"8 need a total_noise above 0\.2828"):
        ScriptedCampaign(SiteProfile(SiteBudget(1e6, 1000, 0.2), 0)).create_study(
            total_noise=0.28, **fields
        )
