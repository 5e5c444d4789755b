"""When the planner starts rounds."""

import numpy as np

from blindtune.coordinator.scheduling import planner
from blindtune.protocol import records
from blindtune.simulation.model.rounds import IdealRoundEngine
from tests.scheduling.support import list_plan_times, run_campaign


def test_tight_evaluations_that_found_no_round_take_the_next_prepared_one(monkeypatch):
    """Each evaluation needs its own round, and one round is prepared per step."""
    get_next_round = IdealRoundEngine.get_next_round

    def pack_singly(due, extra_round_count):
        due.is_tight[:] = True
        return list(np.arange(len(due.rows))[:, None])

    def get_single_round(engine):
        has_planned = any(
            isinstance(event, records.RoundPlanned) for event in engine._outbox.unannounced_events
        )
        return None if has_planned else get_next_round(engine)

    monkeypatch.setattr(planner, "pack_rounds", pack_singly)
    monkeypatch.setattr(IdealRoundEngine, "get_next_round", get_single_round)
    result = run_campaign(
        [1] * 6, 4, 20, studies=[{"concurrent_trials": 8}], config={"interval_per_site": 0.1}
    )
    plan_times = list_plan_times(result)
    assert np.diff(plan_times[:4]).max() < 0.3
