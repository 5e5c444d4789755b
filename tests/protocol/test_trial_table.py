import numpy as np
import pytest

from blindtune.protocol.trial_table import TrialTable, get_rungs, get_trial_ids
from blindtune.schema.study import MAX_RUNG_COUNT

SETTING_COUNTS = [2, 5]


def test_table_matches_a_dictionary_through_growth_and_compaction():
    rng, table, expected, trial_limit = np.random.default_rng(0), TrialTable(), {}, 0
    table.add_column("wide", np.int64, -1, (500,))
    table.add_column("empty", np.uint8, 0, (0,))
    for step in range(40):
        ids = (trial_limit + np.arange(rng.integers(150))) * MAX_RUNG_COUNT
        trial_limit += len(ids)
        studies = rng.integers(1 + (step > 10), size=len(ids))
        codes = [rng.random(SETTING_COUNTS[study]).tolist() for study in studies]
        flat_codes = np.array([code for row in codes for code in row])
        table.add_trials(ids, studies, flat_codes, SETTING_COUNTS)
        expected |= {trial: [row, -1] for trial, row in zip(get_trial_ids(ids), codes, strict=True)}
        for row in np.flatnonzero(rng.random(len(table)) < 0.3):
            trial = get_trial_ids(table.evaluation_ids[row])
            table["wide"][row] = expected[trial][1] = rng.integers(10**9)
        closed_ids = table.evaluation_ids[rng.random(len(table)) < rng.choice([0, 0.01, 0.3, 1])]
        is_promoted = rng.random(len(closed_ids)) < 0.2
        table.close_evaluations(closed_ids, closed_ids[is_promoted] + 1)
        for trial in get_trial_ids(closed_ids[is_promoted]):
            expected[trial][1] = -1
        for trial in get_trial_ids(closed_ids[~is_promoted]):
            del expected[trial]
        assert get_trial_ids(table.evaluation_ids).tolist() == list(expected)
        assert table["wide"].tolist() == [[value] * 500 for _, value in expected.values()]
        assert table.concatenate_codes(np.arange(len(table)), SETTING_COUNTS).tolist() == [
            code for row, _ in expected.values() for code in row
        ]


@pytest.mark.parametrize("trial_step", [1, 37, 2**15])
def test_lookups_of_many_ids_match_a_dictionary(trial_step):
    """The steps cover a reused index with stale entries, a growing one, and too wide a span."""
    rng, table, trial_limit = np.random.default_rng(1), TrialTable(), 2**32
    seen_ids = np.array([-1, 0, 2**63 - 1])
    for _ in range(30):
        ids = (trial_limit + trial_step * np.arange(300)) * MAX_RUNG_COUNT
        trial_limit += trial_step * len(ids)
        table.add_trials(ids, np.zeros(len(ids), np.int64), np.repeat(ids, 2) / 1.0, SETTING_COUNTS)
        seen_ids = np.concatenate([seen_ids, ids, ids + 1])
        for _ in range(2):
            rows = {key: row for row, key in enumerate(table.evaluation_ids.tolist())}
            trial_rows = {key // MAX_RUNG_COUNT: row for key, row in rows.items()}
            ids = rng.permutation(seen_ids)
            assert table.find_rows(ids).tolist() == [rows.get(key, -1) for key in ids.tolist()]
            assert table.find_trial_rows(ids).tolist() == [
                trial_rows.get(key, -1) for key in get_trial_ids(ids).tolist()
            ]
            closed_ids = table.evaluation_ids[rng.random(len(table)) < rng.choice([0.05, 0.5])]
            promoted_ids = closed_ids[(get_rungs(closed_ids) == 0) & (rng.random() < 0.5)] + 1
            table.close_evaluations(closed_ids, promoted_ids)
        first_ids = table.evaluation_ids - get_rungs(table.evaluation_ids)
        assert table.codes[:, 1].tolist() == first_ids.tolist()
