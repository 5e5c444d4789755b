"""Conversion of the campaign's state to the API's types.

The `build_` functions take about 0.1 ms per study, and run while the state is held. For larger
results, a `capture_` function copies what can change, and returns the rest of the work as a
function to run in a thread.
"""

import time
from collections.abc import Callable, Sequence

import numpy as np

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.api.notices import build_notice
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol.trial_table import get_rungs, get_trial_ids
from blindtune.schema import api
from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, Recommendation


def build_study(replica: ReplicaInterface, study: Study) -> api.Study:
    progress, spec = study.progress, study.spec
    rungs = []
    for rung, outcomes in enumerate(study.trials["outcomes"].T):
        counts = np.bincount(outcomes, minlength=len(Outcome)).tolist()
        rungs.append(
            api.RungSummary(
                epochs=spec.rung_epochs[rung],
                total_noise=float(study.definition.total_noise[rung]),
                open_count=counts[Outcome.OPEN],
                promoted_count=counts[Outcome.PROMOTED],
                pruned_count=counts[Outcome.PRUNED],
                completed_count=counts[Outcome.COMPLETED],
                abandoned_count=counts[Outcome.ABANDONED],
                cancelled_count=counts[Outcome.CANCELLED],
            )
        )
    latest = build_recommendations(
        study.space, study.trials["codes"], progress.recommendations[-1:]
    )
    return api.Study(
        name=spec.name,
        state=progress.state,
        spec=spec,
        created_time=progress.created_time,
        ended_time=progress.ended_time,
        open_trial_count=progress.open_count,
        finished_trial_count=progress.finished_count,
        rungs=rungs,
        recommendation=latest[0] if latest else None,
        notice=build_notice(replica, study, sum(rung.abandoned_count for rung in rungs)),
    )


def build_recommendations(
    space: SearchSpace, codes: FloatArray, history: Sequence[tuple[float, Recommendation]]
) -> list[api.RecommendedTrial]:
    all_params = space.decode_params(codes[[entry.trial for _, entry in history]])
    return [
        api.RecommendedTrial(
            time=unix_time,
            trial=entry.trial,
            params=params,
            estimate=entry.estimate,
            lower_bound=entry.lower_bound,
            upper_bound=entry.upper_bound,
        )
        for (unix_time, entry), params in zip(history, all_params, strict=True)
    ]


def build_status(replica: ReplicaInterface, state: CampaignState) -> api.ReplicaStatus:
    roster = replica.kit.roster
    return api.ReplicaStatus(
        consortium=roster.consortium,
        replica_name=replica.name,
        leader_name=replica.get_leader_name(),
        is_leader=replica.is_leader,
        problem=replica.describe_problem(),
        time=time.time(),
        log_index=state.log_index,
        site_count=roster.active_count,
        minimum_cohort_size=roster.minimum_cohort_size,
        connected_site_count=int(replica.get_connected_mask().sum()),
        study_count=len(state.studies),
        unfinished_study_count=sum(study.progress.ended_time is None for study in state.studies),
        open_evaluation_count=len(state.trials),
        closed_evaluation_count=len(state.history),
        release_count=state.release_count,
        fallback_release_count=state.fallback_release_count,
    )


def build_sites(replica: ReplicaInterface, state: CampaignState) -> list[api.SiteStatus]:
    is_connected = replica.get_connected_mask().tolist()
    release_counts, spent_rho = (
        state.site_release_counts.tolist(),
        state.spent_rho[state.roster.datasets[0].name].tolist(),
    )
    is_active = replica.kit.roster.active_mask.tolist()
    sites = []
    for index, site in enumerate(replica.kit.roster.sites):
        # The kit's roster has more sites than the log until a leader adopts it.
        is_logged = index < len(state.profiles)
        fraction = None
        if is_logged and (profile := state.profiles[index]) is not None:
            budget = profile.budget.rho_budget
            fraction = spent_rho[index] / budget if budget > 0 else 1.0
        sites.append(
            api.SiteStatus(
                index=index,
                name=site.name,
                group=site.group,
                is_active=is_active[index],
                is_connected=is_connected[index],
                release_count=release_counts[index] if is_logged else 0,
                budget_fraction_spent=fraction,
            )
        )
    return sites


def capture_evaluations(state: CampaignState, study: Study) -> Callable[[], EvaluationColumns]:
    """Return a function that joins the study's closed and open evaluations as they are now."""
    results, trial_ids = study.copy_results(), study.trials["trial_id"]
    history = state.history.get_columns()
    open_rows = np.flatnonzero(state.trials.study_indices == study.index)
    open_columns = {
        "evaluation_id": state.trials.evaluation_ids[open_rows],
        "opened_time": state.trials["opened_time"][open_rows],
        "deadline": state.trials["deadline"][open_rows],
        "closed_time": np.full(len(open_rows), np.nan),
        "cohort": np.zeros((len(open_rows), history["cohort"].shape[1]), np.uint8),
        "is_fallback": np.zeros(len(open_rows), np.bool_),
    }

    def join_evaluations() -> EvaluationColumns:
        closed_rows = np.flatnonzero(history["study_index"] == study.index)
        columns: dict[str, AnyArray] = {
            name: np.concatenate([history[name][closed_rows], values])
            for name, values in open_columns.items()
        }
        order = np.argsort(columns["evaluation_id"])
        evaluation_ids = columns["evaluation_id"][order]
        trials = trial_ids.searchsorted(get_trial_ids(evaluation_ids))
        rungs = get_rungs(evaluation_ids)
        return EvaluationColumns(
            codes=results.codes,
            evaluation_ids=evaluation_ids,
            trials=trials,
            rungs=rungs,
            outcomes=results.outcomes[trials, rungs],
            means=results.means[trials, rungs],
            noise_sds=results.noise_sds[trials, rungs],
            cohorts=columns["cohort"][order],
            is_fallback=columns["is_fallback"][order],
            opened_times=columns["opened_time"][order],
            deadline_times=columns["deadline"][order],
            closed_times=columns["closed_time"][order],
        )

    return join_evaluations
