"""The range, noise and weights of each value of a round's vector, and the exposure charges."""

import numpy as np

from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.weights import equalize_weights
from blindtune.privacy.exposure import MAX_SPLIT_NOISE
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import Plan, StudyTerms
from blindtune.protocol.plan import PlanCohorts, StudyCatalog
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.errors import InputError


def compute_usual_weights(terms: StudyTerms, dataset: Dataset) -> FloatArray:
    """Return each site's weight in a study, when its group is whole."""
    return equalize_weights(terms.site_weights, dataset.group_indices, dataset.active_mask)


def compute_value_noise(plan: Plan, catalog: StudyCatalog, study_indices: IntArray) -> FloatArray:
    """Return the guaranteed noise of each total. `study_indices` has one entry per evaluation."""
    parts = [catalog.get_total_noise(study_indices, plan.evaluation_ids)]
    for position in np.flatnonzero(plan.extra_value_counts).tolist():
        parts.append(np.array(catalog.terms[study_indices[position]].reported_noise))
        if len(parts[-1]) != plan.extra_value_counts[position]:
            raise RemoteProtocolError("extra_value_counts differs from a study's reported_metrics")
    noise = np.concatenate(parts)
    return noise * plan.noise_factors[plan.get_value_positions()] if plan.split_members else noise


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
        RemoteProtocolError: The plan contradicts the terms of its studies.
    """

    def __init__(
        self, plan: Plan, cohorts: PlanCohorts, catalog: StudyCatalog, study_indices: IntArray
    ) -> None:
        if (catalog.dataset_names[study_indices] != plan.dataset).any():
            raise RemoteProtocolError(f"a study of the plan is not of dataset {plan.dataset!r}")
        self._plan = plan
        self._cohorts = cohorts
        self._catalog = catalog
        self._study_indices = study_indices
        self.positions = plan.get_value_positions()
        self.total_noise = compute_value_noise(plan, catalog, study_indices)
        if not (self.total_noise <= MAX_SPLIT_NOISE).all():
            raise RemoteProtocolError(f"noise_factors raise a noise above {MAX_SPLIT_NOISE:g}")
        self.sigmas = cohorts.compute_sigmas(self.total_noise)
        self.lows, self.highs = catalog.score_ranges[study_indices[self.positions]].T
        self.maximizes = catalog.maximizes[study_indices[self.positions]]
        self._set_reported_ranges()

    def _set_reported_ranges(self) -> None:
        studies = self._study_indices[np.flatnonzero(self._plan.extra_value_counts)].tolist()
        names = (name for index in studies for name in self._catalog.terms[index].reported_metrics)
        try:
            for index, metric in enumerate(map(parse_metric, names), len(self._study_indices)):
                self.lows[index], self.highs[index] = metric.score_range
                self.maximizes[index] = metric.maximize
        except InputError as error:
            raise RemoteProtocolError(str(error)) from error

    def compute_weights(self, sites: slice = slice(None)) -> FloatArray:
        """Return the weights of `sites` with shape (values, sites): 0 outside a cohort."""
        cohorts, catalog = self._cohorts, self._catalog
        weights = cohorts.expand_whole_groups(sites).astype(np.float64)
        if self._plan.split_members:
            weights += cohorts.split_members[:, sites] * self._plan.split_weights[:, None]
        weighted = np.flatnonzero(catalog.has_weights[self._study_indices])
        for study_index, indices in group_indices_by_value(self._study_indices[weighted]):
            usual_weights = compute_usual_weights(catalog.terms[study_index], cohorts.dataset)
            weights[weighted[indices]] *= usual_weights[sites]
        return weights if len(weights) == len(self.positions) else weights[self.positions]
