"""The work of an admission grows at most linearly with the running studies."""

from collections import Counter

import numpy as np

from blindtune.coordinator.scheduling import admission, lending
from blindtune.coordinator.studies import drivers
from blindtune.coordinator.studies.drivers import StudyDrivers
from tests.scheduling.support import build_campaign

STUDY_COUNT = 160


def test_an_admission_examines_each_study_a_constant_number_of_times(monkeypatch):
    monkeypatch.setattr(drivers, "compute_active_study_limit", lambda _: STUDY_COUNT)
    counts = Counter()

    def count_calls(name, function):
        def call_function(*arguments):
            counts[name] += 1
            return function(*arguments)

        return call_function

    for owner, name in (admission.Admission, "offer_steps"), (lending, "_compute_search_seconds"):
        monkeypatch.setattr(owner, name, count_calls(name, getattr(owner, name)))
    is_confirming = count_calls("is_confirming", admission._StudySteps.is_confirming.fget)
    monkeypatch.setattr(admission._StudySteps, "is_confirming", property(is_confirming))
    studies = [{"trial_count": 20}] * STUDY_COUNT
    campaign = build_campaign([1, 1, 2, 2, 3, 3], 4, 600, studies=studies, training_slots=16)

    campaign.run_campaign(lambda state: state.release_count > 0)

    visit_count = STUDY_COUNT * counts["offer_steps"]
    assert 0 < counts["_compute_search_seconds"] <= visit_count
    assert 0 < counts["is_confirming"] <= 6 * visit_count


def run_many_datasets(monkeypatch, studies, release_count):
    """Run all `studies` at once as if they had several datasets, each with a limit of 8."""
    add_drivers, list_drivers, sizes = StudyDrivers._add_drivers, StudyDrivers.list_drivers, []

    def add_all_drivers(self, now):
        monkeypatch.setattr(drivers, "compute_active_study_limit", lambda _: len(studies))
        add_drivers(self, now)
        monkeypatch.setattr(drivers, "compute_active_study_limit", lambda _: 8)

    def count_drivers(self, now):
        listed = list_drivers(self, now)
        if self._state.release_count:
            sizes.append(len(listed))
        return listed

    monkeypatch.setattr(StudyDrivers, "_add_drivers", add_all_drivers)
    monkeypatch.setattr(StudyDrivers, "list_drivers", count_drivers)
    campaign = build_campaign([1] * 4, 4, 10_000, studies=studies, training_slots=4)
    state = campaign.run_campaign(lambda state: state.release_count >= release_count).state
    return np.bincount(state.history.study_index, minlength=len(studies)), max(sizes)


def test_a_step_visits_a_bounded_number_of_studies_and_keeps_their_shares(monkeypatch):
    studies = [{"priority": 10.0, "concurrent_trials": 1}] + [{"seconds_per_epoch": 10.0}] * 50

    counts, driver_count = run_many_datasets(monkeypatch, studies, 120)

    assert driver_count <= 32
    assert 1 <= counts[1:].min() <= counts[1:].max() <= 3
    assert counts[0] >= 6  # As without a limit.
