"""Studies of one priority lend turns to one that is near its final stage."""

import numpy as np
import pytest

from tests.scheduling.support import run_campaign


def count_first_releases(studies, release_count):
    """The studies arrive once an earlier one has measured the slow group."""
    first_study = {"trial_count": 3, "priority": 0.5}
    studies = [first_study, *({"arrival_seconds": 200} | fields for fields in studies)]
    seconds = 300 + 12 * release_count
    result = run_campaign([1] * 4 + [8] * 2, 4, seconds, studies=studies, training_slots=1)
    indices = result.state.history.study_index
    return np.bincount(indices[indices > 0][:release_count], minlength=len(studies))[1:]


def test_small_studies_end_one_by_one_where_a_slow_group_would_queue_their_confirmations():
    assert count_first_releases([{"trial_count": 4}] * 4, 8).max() == 4


def test_a_lender_keeps_a_quarter_of_its_share():
    counts = count_first_releases([{"trial_count": 4}] * 5 + [{}], 18)
    assert counts[-1] >= 1


def test_a_stream_of_small_studies_takes_at_most_four_trainings_of_a_lender():
    """A study of another priority shows the share without loans."""
    stream = [{"trial_count": 4, "arrival_seconds": 200 + 80 * index} for index in range(12)]
    counts = count_first_releases([{}, {"priority": 1.001}, *stream], 90)
    assert 2 <= counts[1] - counts[0] <= 5


def test_large_studies_keep_equal_shares():
    counts = count_first_releases([{"trial_count": count} for count in (50, 100, 200)], 30)
    assert counts.tolist() == pytest.approx([10] * 3, abs=1)


def test_a_study_of_short_trainings_borrows_from_one_whose_confirmation_would_block_it():
    """Its whole search is shorter than four of the lender's trainings."""
    studies = [{"trial_count": 30, "seconds_per_epoch": 2.0}, {"seconds_per_epoch": 20.0}]
    assert count_first_releases(studies, 32).tolist() == [30, 2]


def test_a_study_of_another_priority_keeps_its_share():
    counts = count_first_releases([{"trial_count": 4}] * 6 + [{"priority": 2}], 16)
    assert counts[-1] == pytest.approx(4, abs=1)
