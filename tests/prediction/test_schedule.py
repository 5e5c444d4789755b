"""Predictions follow the slots, the speeds and the running studies."""

import numpy as np
import pytest

from blindtune.prediction import model_run, predict_schedule, schedule
from blindtune.prediction.site_sample import MAX_SITE_COUNT, sample_sites
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec
from blindtune.schema.workload import Workload, WorkloadSite, WorkloadStudy

EPOCH_SECONDS = 3600


@pytest.fixture(autouse=True)
def use_one_run(monkeypatch):
    monkeypatch.setattr(schedule, "RUN_COUNT", 1)


def build_study(name="chest", is_planned=True, arrival_seconds=0.0, **fields):
    """Without promotions, a study trains each trial once, and then confirms a few."""
    defaults = {
        "search_space": {"rate": {"type": "float", "low": 0, "high": 1}},
        "trial_count": 60,
        "rung_epochs": (1,),
        "seconds_per_epoch": EPOCH_SECONDS,
        "sampler": "random",
    }
    spec = StudySpec(name=name, trainer="chest", **defaults | fields)
    return WorkloadStudy(spec, is_planned, arrival_seconds)


def predict_studies(*studies, slot_count=1, factors=(1.0, 1.0, 1.0, 1.0)):
    """K is the number of sites, so each site trains everything."""
    sites = [
        WorkloadSite(f"h{index}", index // 2, slot_count, factor)
        for index, factor in enumerate(factors)
    ]
    return predict_schedule(Workload(sites, len(sites), list(studies), dropout_probability=0.0))


def predict_hours(*studies, **options):
    return [study.duration_seconds / 3600 for study in predict_studies(*studies, **options).studies]


def test_slowest_site_sets_the_duration_and_each_speed_the_slot_hours():
    prediction = predict_studies(build_study(), factors=(0.5, 1.0, None, 3.0))
    (study,) = prediction.studies
    assert study.duration_seconds / 3600 == pytest.approx(3 * 65, rel=0.2)
    expected_hours = {"h0": 0.5 * 65, "h1": 65, "h2": 65, "h3": 3 * 65}
    assert study.slot_hours == pytest.approx(expected_hours, rel=0.15)
    assert (prediction.untimed_sites, study.is_extrapolated) == (["h2"], False)


def test_slots_shorten_a_study():
    (one_slot_hours,), (four_slot_hours,) = (
        predict_hours(build_study(), slot_count=count, factors=[4.0] * 4) for count in (1, 4)
    )
    assert four_slot_hours < 0.4 * one_slot_hours


def test_running_study_takes_its_share_of_the_slots_but_adds_no_slot_hours():
    running = build_study("running", is_planned=False, trial_count=100_000)
    prediction = predict_studies(running, build_study(), factors=[2.0] * 4)
    (study,) = prediction.studies
    assert prediction.competing_studies == ["running"]
    assert study.duration_seconds / 3600 == pytest.approx(2 * 2 * 65, rel=0.25)
    assert study.slot_hours["h0"] == pytest.approx(2 * 65, rel=0.15)


def test_search_space_limits_the_trials():
    search_space = {"depth": {"type": "int", "low": 1, "high": 5}}
    assert predict_hours(build_study(search_space=search_space))[0] < 20


@pytest.mark.parametrize(
    ("studies", "slot_count", "expected_hours"),
    [
        ([{"priority": 3}, {}], 1, [2 * 4000 * 4 / 3, 2 * 8000]),
        ([{}, {"arrival_seconds": 4000 * 3600}], 1, [2 * 6000, 2 * 6000]),
        ([{"max_seconds": 2000 * 3600}, {"max_epochs": 1000}], 1, [2000, 3000]),
        # A report waits for half a tick on average.
        ([{"concurrent_trials": 2}, {"concurrent_trials": 4}], 100, [2.5 * 2000, 2.5 * 1000]),
    ],
    ids=["priority", "arrival", "limits", "concurrency"],
)
def test_large_studies_are_extrapolated(monkeypatch, studies, slot_count, expected_hours):
    monkeypatch.setattr(model_run, "MAX_COST", 1200)
    studies = [
        build_study(f"study-{index}", trial_count=4000, **fields)
        for index, fields in enumerate(studies)
    ]
    predicted = predict_studies(*studies, slot_count=slot_count, factors=[2.0] * 4).studies
    hours = [study.duration_seconds / 3600 for study in predicted]
    assert hours == pytest.approx(expected_hours, rel=0.25)
    assert all(study.is_extrapolated for study in predicted)


def test_study_whose_deadlines_no_site_meets_gets_no_duration():
    with pytest.raises(InputError, match=r"'chest' .* seconds_per_epoch"):
        predict_studies(build_study(), factors=[100.0] * 4)


def test_sample_keeps_the_distribution_of_capacity_and_the_share_of_k():
    factors = np.random.default_rng(0).lognormal(0, 0.7, 1000)
    groups = factors.argsort().argsort() // 4
    sites = [WorkloadSite(f"h{i}", int(groups[i]), 1, factors[i]) for i in range(len(factors))]
    sample = sample_sites(Workload(sites, 667, []), np.random.default_rng(0))
    assert (len(sample.sites), sample.minimum_cohort_size) == (MAX_SITE_COUNT, 171)
    assert set(np.bincount([site.group for site in sample.sites])) == {0, 4}
    sampled_factors = [sample.sites[index].epoch_time_factor for index in sample.representatives]
    assert np.median(abs(np.log(sampled_factors / factors))) < 0.1


@pytest.mark.parametrize("seed", range(4))
def test_sample_has_the_slowest_site_although_it_has_many_slots(seed):
    sites = [WorkloadSite(f"h{index}", index // 4, 1, 1 + index / 2000) for index in range(2000)]
    sites[100] = WorkloadSite("slowest", 25, 8, 5.0)
    assert sites[100] in sample_sites(Workload(sites, 1334, []), np.random.default_rng(seed)).sites
