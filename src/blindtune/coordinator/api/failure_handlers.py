"""The endpoint for a study's failures. Its docstring is a summary in the OpenAPI description."""

import asyncio
import heapq
from collections.abc import Sequence
from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from blindtune.coordinator.api.context import ApiContext
from blindtune.coordinator.api.study_handlers import read_study
from blindtune.coordinator.state.failures import MAX_EVALUATION_COUNT, FailureTable
from blindtune.coordinator.state.study import Study
from blindtune.protocol.bitmaps import count_bitmap_bytes, decode_bitmaps
from blindtune.schema.arrays import BoolArray
from blindtune.schema.failures import (
    CauseSummary,
    FailedEvaluation,
    FailureCause,
    SiteTraceback,
    StudyFailures,
)
from blindtune.schema.study import MAX_RUNG_COUNT


class FailureQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The latest `evaluation_count` evaluations are listed.

    Only the study's owner and operators get shared tracebacks.
    """

    evaluation_count: Annotated[int, Meta(ge=0, le=2 * MAX_EVALUATION_COUNT)] = 100


async def list_failures(context: ApiContext, name: str, query: FailureQuery) -> StudyFailures:
    """List the sites that failed or declined the study, with the settings and the causes."""
    async with read_study(context, name) as (state, study):
        table = state.failures.get(study.index) or FailureTable()
        bitmaps = {cause: dict(entries) for cause, entries in table.bitmaps.items()}
        site_names, codes = [site.name for site in state.roster.sites], study.trials.codes
        numbers = study.get_public_numbers(np.arange(len(codes)))
    tracebacks = _list_tracebacks(context, study)

    def build_failures() -> StudyFailures:
        keys = [
            (key, cause) for cause in bitmaps if cause.concerns_settings for key in bitmaps[cause]
        ]
        latest = heapq.nlargest(query.evaluation_count, keys)
        masks = _decode_masks([bitmaps[cause][key] for key, cause in latest], len(site_names))
        params = study.space.decode_params(codes[[key // MAX_RUNG_COUNT for key, _ in latest]])
        evaluations = [
            FailedEvaluation(
                trial=int(numbers[key // MAX_RUNG_COUNT]),
                epochs=study.spec.rung_epochs[key % MAX_RUNG_COUNT],
                cause=cause,
                sites=[site_names[index] for index in np.flatnonzero(mask).tolist()],
                params=settings,
            )
            for (key, cause), mask, settings in zip(latest, masks, params, strict=True)
        ]
        return StudyFailures(
            causes=[
                _summarize_cause(cause, list(bitmaps[cause].values()), site_names)
                for cause in FailureCause
                if cause in bitmaps
            ],
            evaluation_count=len(keys),
            evaluations=evaluations,
            tracebacks=tracebacks,
        )

    return await asyncio.to_thread(build_failures) if bitmaps else build_failures()


def _decode_masks(bitmaps: Sequence[bytes], site_count: int) -> BoolArray:
    size = count_bitmap_bytes(site_count)
    content = b"".join(bitmap.ljust(size, b"\0") for bitmap in bitmaps)
    return decode_bitmaps(content, len(bitmaps), site_count)


def _summarize_cause(
    cause: FailureCause, bitmaps: Sequence[bytes], site_names: Sequence[str]
) -> CauseSummary:
    counts: dict[str, int] = {}  # A site that has replaced its key has several indices.
    totals = _decode_masks(bitmaps, len(site_names)).sum(axis=0).tolist()
    for name, count in zip(site_names, totals, strict=True):
        if count:
            counts[name] = counts.get(name, 0) + count
    site_counts = dict(sorted(counts.items(), key=lambda item: -item[1]))
    return CauseSummary(cause=cause, description=cause.description, site_counts=site_counts)


def _list_tracebacks(context: ApiContext, study: Study) -> list[SiteTraceback]:
    if context.user.role != "operator" and context.user.name != study.definition.owner:
        return []
    sites, study_id = context.replica.kit.roster.sites, (study.spec.name, study.terms.creation_id)
    return [
        SiteTraceback(
            site=sites[index].name, trial=item.trial_number, epochs=item.epochs, text=item.text
        )
        for index, tracebacks in sorted(context.replica.shared_tracebacks.items())
        for item in tracebacks
        if (item.study_name, item.creation_id) == study_id
    ]
