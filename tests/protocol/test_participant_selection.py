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
            counts = sender_counts + missing.sum(axis=1)
            sender = np.lexsort((-sender_counts, -counts))[0]
            receiver = missing[:, sender].argmax()
            is_false_denial = counts.max() == 1 and (receiver - sender) % 30 < 20
            expected[receiver if is_false_denial else sender] = False
        assert preparation.select_participants(candidates).tolist() == expected.tolist()
