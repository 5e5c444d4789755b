"""The work of an admission grows at most linearly with the running studies."""

from collections import Counter

from blindtune.coordinator.scheduling import admission, lending
from blindtune.coordinator.studies import drivers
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
