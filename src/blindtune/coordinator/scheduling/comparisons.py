"""Plans a comparison's two models together, since other sites would shift their difference."""

import numpy as np

from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, IntArray


def _list_comparisons(state: CampaignState, rows: IntArray) -> list[tuple[int, IntArray]]:
    """Return each comparison's study index, with its positions in `rows`."""
    if not state.evaluations.models:
        return []
    studies = group_indices_by_value(state.evaluations.study_indices[rows])
    return [pair for pair in studies if state.studies[pair[0]].spec.compared_models]


def select_paired(state: CampaignState, planned_rows: IntArray) -> BoolArray:
    """Return False for an evaluation whose partner has yet to be planned."""
    evaluations, is_paired = state.evaluations, np.ones(len(planned_rows), np.bool_)
    for index, positions in _list_comparisons(state, planned_rows):
        count = np.count_nonzero((evaluations.study_indices == index) & (evaluations.round_id == 0))
        is_paired[positions] = len(positions) >= count + len(state.studies[index].jobs.steps)
    return is_paired


def equalize_sites(state: CampaignState, groups: Groups, rows: IntArray, sites: BoolArray) -> None:
    """Keep the `sites` that both evaluations have, unless that would split a further group."""
    for _, positions in _list_comparisons(state, rows):
        common = np.asarray(sites[positions].all(axis=0))
        if groups.count_whole(common) >= groups.minimum_size:
            sites[positions] = common
