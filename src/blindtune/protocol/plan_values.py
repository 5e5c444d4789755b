"""The range, noise and weights of each value of a round's vector, and the exposure charges."""

from typing import NamedTuple

import numpy as np

from blindtune.metrics.catalog import parse_metric
from blindtune.privacy.effective_size import (
    MIN_EFFECTIVE_FRACTION,
    SAFE_WEIGHT_RATIO,
    compute_min_effective_sizes,
)
from blindtune.privacy.exposure import MAX_SPLIT_NOISE, UNTRUSTED_MODEL_FACTOR
from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import Plan, StudyTerms
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError


def compute_usual_weights(terms: StudyTerms, dataset: Dataset) -> FloatArray:
    """Return each site's weight in a study, when its group is whole."""
    return dataset.compute_weights(terms.site_weights)


class DistinctCohorts(NamedTuple):
    """Cohorts that differ in their usual weights, other than by a permutation of the sites.

    Attributes:
        rows: For each distinct cohort, one evaluation that has it.
        inverse: For each evaluation, the index of its distinct cohort.
        whole_weights: Shape (distinct cohorts, sites): the usual weights in whole groups.
        split_weights: The same for split members.
    """

    rows: IntArray
    inverse: IntArray
    whole_weights: FloatArray
    split_weights: FloatArray


def find_distinct_cohorts(
    dataset: Dataset,
    groups: BoolArray,
    split_members: BoolArray,
    catalog: StudyCatalog,
    study_indices: IntArray,
) -> DistinctCohorts:
    """Deduplicate a plan's cohorts. At equal weights, only their member counts matter."""
    is_weighted, split_bitmaps = catalog.min_weights[study_indices] < 1, pack_rows(split_members)
    keys = dataset.count_members(groups) * (split_members.shape[1] + 1)
    keys += np.bitwise_count(split_bitmaps).sum(axis=1, dtype=np.int64)
    if is_weighted.any():
        study_bytes = study_indices.astype(np.int64)[:, None].view(np.uint8)
        fields = np.hstack([study_bytes, pack_rows(groups), split_bitmaps])[is_weighted]
        records = np.frombuffer(fields.tobytes(), f"V{fields.shape[1]}")
        keys[is_weighted] = ~np.unique(records, return_inverse=True)[1]
    _, rows, inverse = np.unique(keys, return_index=True, return_inverse=True)
    weights = _tabulate_usual_weights(dataset, catalog, study_indices[rows])
    whole_weights = weights * dataset.expand_groups(groups[rows])
    return DistinctCohorts(rows, inverse, whole_weights, weights * split_members[rows])


def _tabulate_usual_weights(
    dataset: Dataset, catalog: StudyCatalog, study_indices: IntArray, sites: slice = slice(None)
) -> FloatArray:
    """Return `compute_usual_weights` with shape (`study_indices`, `sites`)."""
    weights = np.ones((len(study_indices), len(dataset.group_labels[sites])))
    weighted = np.flatnonzero(catalog.min_weights[study_indices] < 1)
    for index, rows in group_indices_by_value(study_indices[weighted]):
        weights[weighted[rows]] = compute_usual_weights(catalog.terms[index], dataset)[sites]
    return weights


def compute_value_noise(plan: Plan, catalog: StudyCatalog, study_indices: IntArray) -> FloatArray:
    """Return the guaranteed noise of each total. `study_indices` has one entry per evaluation."""
    noise = catalog.get_total_noise(study_indices, plan.evaluation_ids)
    if plan.extra_value_counts.any():
        noise = np.append(noise, _compute_extra_noise(plan, catalog, study_indices))
    return noise * plan.noise_factors[plan.get_value_positions()] if plan.split_members else noise


def _compute_extra_noise(plan: Plan, catalog: StudyCatalog, study_indices: IntArray) -> FloatArray:
    counts, tracked_counts = plan.extra_value_counts, catalog.tracked_metric_counts[study_indices]
    all_counts = tracked_counts + catalog.reported_metric_counts[study_indices]
    if not ((counts == 0) | (counts == tracked_counts) | (counts == all_counts)).all():
        raise RemoteProtocolError(
            "extra_value_counts differs from a study's reported_metrics and tracked_metrics"
        )
    positions, ordinals = plan.get_value_positions()[len(counts) :], plan.get_extra_ordinals()
    noise, rungs = np.empty(len(positions)), get_rungs(plan.evaluation_ids)[positions]
    for study_index, indices in group_indices_by_value(study_indices[positions]):
        terms = catalog.terms[study_index]
        reported = [(value,) * len(terms.rung_epochs) for value in terms.reported_noise]
        noise[indices] = np.array([*terms.tracked_noise, *reported])[
            ordinals[indices], rungs[indices]
        ]
    return noise


def compute_exposures(plan: Plan, total_noise: FloatArray) -> FloatArray:
    """Return what each evaluation costs a split member, given `compute_value_noise`."""
    return plan.split_weights**2 * np.bincount(plan.get_value_positions(), total_noise**-2.0)


class PlanValues:
    """Arrays with one element per value of the vector.

    Attributes:
        positions: The position in the plan of the value's evaluation.
        total_noise: The guaranteed noise of the total, as a fraction of the range.
        sigmas: The noise that each cohort member adds, in fixed-point units.

    Raises:
        RemoteProtocolError: The plan contradicts the terms of its studies, or permits a release
            with an effective cohort size below K / 3.
    """

    def __init__(
        self, plan: Plan, cohorts: PlanCohorts, catalog: StudyCatalog, study_indices: IntArray
    ) -> None:
        if any(name != plan.dataset for name, _ in catalog.group_by_dataset(study_indices)):
            raise RemoteProtocolError(f"a study of the plan is not of dataset {plan.dataset!r}")
        self._plan = plan
        self._cohorts = cohorts
        self._catalog = catalog.apply_weights(plan)
        self._study_indices = study_indices
        self.positions = plan.get_value_positions()
        self.total_noise = compute_value_noise(plan, catalog, study_indices)
        if not (self.total_noise <= MAX_SPLIT_NOISE).all():
            raise RemoteProtocolError(f"noise_factors raise a noise above {MAX_SPLIT_NOISE:g}")
        self.sigmas = cohorts.compute_sigmas(self.total_noise)
        self.lows, self.highs = catalog.score_ranges[study_indices[self.positions]].T
        self.maximizes = catalog.maximizes[study_indices[self.positions]]
        if len(self.positions) > len(study_indices):
            self._set_extra_ranges()
        # Logs hold plans of earlier versions, which had other rules for weights.
        if plan.version >= 3:
            self._check_effective_sizes()

    def _check_effective_sizes(self) -> None:
        plan, cohorts, studies = self._plan, self._cohorts, self._study_indices
        factors = plan.split_weights if plan.split_members else np.ones(len(studies))
        limit = MIN_EFFECTIVE_FRACTION * cohorts.minimum_size
        min_weights = self._catalog.min_weights[studies]
        # No weight exceeds 1, so the size is at least the sum of the whole groups' weights.
        whole_counts = np.minimum(cohorts.floors, cohorts.sizes) - cohorts.split_counts
        is_safe = min_weights * whole_counts > limit
        is_checked = ~(is_safe | (min_weights * factors >= SAFE_WEIGHT_RATIO))
        if not is_checked.any():
            return
        groups, split_members = cohorts.groups[is_checked], cohorts.split_members[is_checked]
        factors, floors = factors[is_checked], cohorts.floors[is_checked]
        rows, inverse, whole_weights, split_weights = find_distinct_cohorts(
            cohorts.dataset, groups, split_members, self._catalog, studies[is_checked]
        )
        # The size is quasi-concave in the factor, so each cohort's extreme factors decide.
        for select_extreme in (np.minimum, np.maximum):
            extremes = factors[rows]
            select_extreme.at(extremes, inverse, factors)
            weights = whole_weights + extremes[:, None] * split_weights
            sizes = compute_min_effective_sizes(weights, floors[rows])
            if not sizes.min() >= limit:
                raise RemoteProtocolError(
                    f"site_weights and split_weights permit an effective cohort size of "
                    f"{sizes.min():.4g}, below K / 3 = {limit:.4g}"
                )

    def _set_extra_ranges(self) -> None:
        count, ordinals = len(self._study_indices), self._plan.get_extra_ordinals()
        for study_index, indices in group_indices_by_value(
            self._study_indices[self.positions[count:]]
        ):
            terms = self._catalog.terms[study_index]
            try:
                metrics = list(map(parse_metric, terms.tracked_metrics + terms.reported_metrics))
            except InputError as error:
                raise RemoteProtocolError(str(error)) from error
            rows = np.array([(*metric.score_range, metric.maximize) for metric in metrics])
            values = count + indices
            self.lows[values], self.highs[values], self.maximizes[values] = rows[
                ordinals[indices]
            ].T

    def compute_weights(self, sites: slice = slice(None)) -> FloatArray:
        """Return the weights of `sites` with shape (values, sites): 0 outside a cohort."""
        cohorts, studies = self._cohorts, self._study_indices
        weights = cohorts.expand_whole_groups(sites).astype(np.float64)
        if self._plan.split_members:
            weights += cohorts.split_members[:, sites] * self._plan.split_weights[:, None]
        if (self._catalog.min_weights[studies] < 1).any():
            weights *= _tabulate_usual_weights(cohorts.dataset, self._catalog, studies, sites)
        return weights if len(weights) == len(self.positions) else weights[self.positions]

    def compute_untrusted_exposures(self, sites: slice = slice(None)) -> FloatArray:
        """Return what `sites` pay where they distrust the study, with shape (evaluations, sites).

        That replaces the charge of a split member.
        """
        precisions = np.bincount(self.positions, self.total_noise**-2.0)
        weights = self.compute_weights(sites)[: len(precisions)]
        return UNTRUSTED_MODEL_FACTOR * weights**2 * precisions[:, None]
