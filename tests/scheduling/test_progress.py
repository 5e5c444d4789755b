"""The leader's record of the sites' reports, whose cost per step is bounded."""

import numpy as np

from blindtune.coordinator.scheduling import progress as progress_module
from blindtune.coordinator.scheduling.progress import READY
from blindtune.coordinator.scheduling.site_matrix import SiteMatrix
from blindtune.coordinator.state.tables import EvaluationTable
from blindtune.protocol.messages import NO_IDS
from blindtune.schema.study import MAX_RUNG_COUNT
from tests.scheduling.support import build_campaign


def test_a_burst_of_results_is_applied_over_several_steps_but_not_after_a_reset(monkeypatch):
    campaign = build_campaign([1] * 6, 4, 3)
    ids = campaign.run_campaign().state.trials.evaluation_ids
    progress, now = campaign.leader.scheduler.progress, campaign.loop.now
    monkeypatch.setattr(progress_module, "MAX_APPLIED_RESULT_COUNT", 2 * len(ids))
    for site_index in range(6):
        progress.add_report(site_index, ids, READY)
    progress.apply_reports(now)
    assert set(progress.ready_count) == {2}
    progress.reset_sites(np.isin(np.arange(6), [0, 5]), now)
    progress.apply_reports(now)
    assert set(progress.ready_count) == {4}
    assert (progress.site_status[np.arange(len(ids))] == [0, 1, 1, 1, 1, 0]).all()


def test_a_site_matrix_equals_a_column_of_its_table():
    rng, table = np.random.default_rng(0), EvaluationTable()
    table.add_column("expected", np.int64, -1, (5,))
    matrix = SiteMatrix(table, "matrix", np.int64(-1), 5)
    for trial_ids in rng.permutation(300).reshape(-1, 6):
        ids = trial_ids * MAX_RUNG_COUNT
        table.insert_evaluations(ids, np.zeros_like(ids), np.zeros(len(ids)), [1])
        cells = np.divmod(rng.permutation(5 * len(table))[:12], 5)
        matrix[cells] = table["expected"][cells] = rng.integers(100, size=12)
        table.close_evaluations(rng.choice(table.evaluation_ids, 5), NO_IDS)
        sites = rng.random(5) < 0.1
        changed_rows = np.flatnonzero((table["expected"][:, sites] != -1).any(axis=1))
        table["expected"][:, sites] = -1
        np.testing.assert_array_equal(matrix.reset_sites(sites), changed_rows)
        np.testing.assert_array_equal(matrix[np.arange(len(table))], table["expected"])
