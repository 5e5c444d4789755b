from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.protocol.round_preparation import RoundPreparation


@pytest.mark.parametrize("missing_probability", [0, 0.002, 0.05, 1])
def test_selection_equals_a_recount_after_each_removal(missing_probability):
    rng = np.random.default_rng(0)
    for _ in range(20):
        preparation = RoundPreparation(
            SimpleNamespace(site_count=30, minimum_cohort_size=20), 1, b""
        )
        preparation.has_acknowledged[:] = rng.random(30) < 0.9
        preparation._holds_shares[:] = holds = rng.random((30, 30)) >= missing_probability
        candidates = rng.random(30) < 0.9
        expected = candidates & preparation.has_acknowledged
        while (missing := ~holds & expected & expected[:, None]).any():
            sender_counts = missing.sum(axis=0)
            expected[np.lexsort((-sender_counts, -sender_counts - missing.sum(axis=1)))[0]] = False
        assert preparation.select_participants(candidates).tolist() == expected.tolist()
