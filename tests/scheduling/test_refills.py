"""How soon the slots of `concurrent_trials` are filled again."""

import numpy as np

from tests.scheduling.support import run_campaign


def test_a_large_study_gets_the_steps_that_small_ones_leave():
    studies = [{"concurrent_trials": 2, "seconds_per_epoch": 0.1}] * 59
    studies = [{"concurrent_trials": 900, "seconds_per_epoch": 0.1}, *studies]
    history = run_campaign([1] * 6, 4, 4, studies=studies).state.history
    _, counts = np.unique(history.opened_time[history.study_index == 0], return_counts=True)
    assert counts[0] > 300  # An equal share of the 2,000 first offers is 34.
