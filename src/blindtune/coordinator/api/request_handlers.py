"""The endpoints of an external sampler. Each docstring is a summary in the OpenAPI description."""

from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.study_handlers import (
    Precondition,
    RequestIdentity,
    change_in_order,
    execute_as_owner,
    identify_command,
    read_study,
)
from blindtune.coordinator.leader.requesting import (
    FinishSearch,
    RequestEvaluation,
    find_rung,
)
from blindtune.coordinator.state.study import Study as StoredStudy
from blindtune.coordinator.studies.requested import (
    RequestTable,
    find_request_index,
    tabulate_requests,
)
from blindtune.schema.api import Study, UnavailableError
from blindtune.schema.requests import EvaluationRequest, RequestedEvaluation, RequestState

MAX_REQUESTS_PER_PAGE = 100


class RequestRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """With `epochs`, only the configurations that were requested that far are listed."""

    first_index: Annotated[int, Meta(ge=0, le=10**12)] = 0
    count: Annotated[int, Meta(ge=1, le=MAX_REQUESTS_PER_PAGE)] = MAX_REQUESTS_PER_PAGE
    epochs: int | None = None


async def request_evaluation(
    context: ApiContext, name: str, body: EvaluationRequest, query: RequestIdentity
) -> RequestedEvaluation:
    """Train a configuration up to a rung, unless an earlier request has done or will do that."""
    command = RequestEvaluation(name, body.params, body.epochs)
    await execute_as_owner(context, name, identify_command(context, command, query))
    async with read_study(context, name) as (_, study):
        index = find_request_index(study, study.space.encode_params([body.params]).tobytes())
        if index is None:
            raise UnavailableError("a new leader lacks the request")
        rung = find_rung(study.spec, body.epochs)
        return build_request_view(study, tabulate_requests(study), index, rung)


async def list_requests(
    context: ApiContext, name: str, query: RequestRange
) -> list[RequestedEvaluation]:
    """List the states of requested evaluations, with the scores of the released ones."""
    async with read_study(context, name) as (_, study):
        rung = None if query.epochs is None else find_rung(study.spec, query.epochs)
        if not (rungs := study.progress.requested_rungs[query.first_index :][: query.count]):
            return []
        table = tabulate_requests(study)
        return [
            build_request_view(study, table, index, highest if rung is None else rung)
            for index, highest in enumerate(rungs, query.first_index)
            if (rung or 0) <= highest
        ]


async def finish_study(context: ApiContext, name: str, query: Precondition) -> Study:
    """Accept no further request, confirm the best configurations, and end the study."""
    return await change_in_order(context, FinishSearch(name), query)


def build_request_view(
    study: StoredStudy, table: RequestTable, index: int, rung: int
) -> RequestedEvaluation:
    """Of several trials of the configuration, the first one with a release at `rung` counts."""
    trials = study.trials
    rows = np.flatnonzero(trials.enqueued_index == index)
    released_rows = rows[~np.isnan(trials.means[rows, rung])]
    view = RequestedEvaluation(
        index=index,
        params=study.space.decode_params(study.enqueued_codes[[index]])[0],
        epochs=study.spec.rung_epochs[rung],
        state=RequestState.RELEASED if len(released_rows) else _find_state(study, table, index),
        trial=next(iter(study.get_public_numbers(np.r_[released_rows, rows[::-1]]).tolist()), None),
    )
    if not len(released_rows):
        return view
    cell, labels = (released_rows[0], rung), [item.label for item in study.spec.tracked_metrics]
    return msgspec.structs.replace(
        view,
        score=float(trials.means[cell]),
        noise_sd=float(trials.noise_sds[cell]),
        cohort_size=int(np.bitwise_count(trials.cohorts[cell]).sum()),
        metrics=dict(zip(labels, trials.tracked_means[cell].tolist(), strict=True)),
    )


def _find_state(study: StoredStudy, table: RequestTable, index: int) -> RequestState:
    if table.has_failed[index]:
        return RequestState.FAILED
    if table.is_abandoned[index]:
        return RequestState.ABANDONED
    if study.progress.state.is_terminal and not study.progress.open_count:
        return RequestState.CANCELLED
    return RequestState.RUNNING if table.trials[index] >= 0 else RequestState.PENDING
