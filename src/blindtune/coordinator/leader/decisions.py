"""Turns a release into promote, prune and complete decisions."""

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.release import Release
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.arrays import UInt8Array
from blindtune.schema.study import Outcome
from blindtune.search.scheduler import decide_promotions


def decide_outcomes(state: CampaignState, release: Release) -> UInt8Array:
    """Return each evaluation's `Outcome`. The caller must log the release in the same step."""
    rungs = get_rungs(state.trials.evaluation_ids[release.rows])
    outcomes = np.full(len(rungs), Outcome.COMPLETED, np.uint8)
    for study, positions, numbers in state.iterate_studies(release.rows):
        study_rungs = rungs[positions]
        study.store_release(numbers, study_rungs, release, positions)
        results = study.get_results()
        for rung in sorted(set(study_rungs.tolist()) - {len(study.spec.rung_epochs) - 1}):
            is_at_rung = study_rungs == rung
            is_promoted = decide_promotions(study.spec, results, rung, numbers[is_at_rung])
            outcomes[positions[is_at_rung]] = np.where(
                is_promoted, Outcome.PROMOTED.value, Outcome.PRUNED.value
            )
    return outcomes
