"""Predicts a training's time as a site's epoch time x the configuration's cost x its epochs."""

import math

import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import MAX_STUDY_COUNT
from blindtune.search.model.features import FeatureEncoder

# An estimate averages about this many samples.
_MEMORY = 20
# Standard deviations of log times.
_PRIOR_DEVIATION, _MIN_DEVIATION = 0.3, 0.1
_COST_PRIOR_COUNT = (_MIN_DEVIATION / _PRIOR_DEVIATION) ** 2
# The varying delays of messages dominate the measurements of shorter trainings.
_RESOLUTION_SECONDS = 3.0


class _CostModel:
    """A study's log costs: measured for trials that have run, and by ridge regression otherwise."""

    def __init__(self, study: Study) -> None:
        self.variance = _PRIOR_DEVIATION**2
        self._encoder = FeatureEncoder(study.space)
        self._gram = _PRIOR_DEVIATION**2 * np.eye(len(self._encoder.feature_settings) + 1)
        self._moments, self._weights = np.zeros((2, len(self._gram)))
        self._measured: dict[int, float] = {}

    def _encode_codes(self, codes: FloatArray) -> FloatArray:
        return np.column_stack([self._encoder.encode_codes(codes), np.ones(len(codes))])

    def predict_costs(self, numbers: IntArray, codes: FloatArray) -> FloatArray:
        predicted = (self._encode_codes(codes) @ self._weights).tolist()
        return np.array(list(map(self._measured.get, numbers.tolist(), predicted)))

    def record_costs(self, numbers: IntArray, codes: FloatArray, costs: FloatArray) -> None:
        features = self._encode_codes(codes)
        squared_errors = (costs - features @ self._weights) ** 2
        self.variance += float((squared_errors - self.variance).sum()) / (len(costs) + _MEMORY)
        self._gram += features.T @ features
        self._moments += features.T @ costs
        self._weights[:] = np.linalg.solve(self._gram, self._moments)
        self._measured.update(zip(numbers.tolist(), costs.tolist(), strict=True))


class TimingModel:
    """Its tables are indexed by study and site, and use memory only for the studies that run.

    Attributes:
        sample_counts: Weighted by precision. -1 for a site with only a lower bound.
    """

    def __init__(self, site_count: int) -> None:
        self.costs: dict[int, _CostModel] = {}
        shape = MAX_STUDY_COUNT, site_count
        self.sample_counts = np.zeros(shape, np.float32)
        self._epoch_seconds = np.zeros(shape, np.float32)
        self._sample_times = np.zeros(shape)
        self._variances = np.full(MAX_STUDY_COUNT, _PRIOR_DEVIATION**2)

    def retain_studies(self, studies: list[Study]) -> None:
        """Keep only `studies`."""
        for study in studies:
            if study.index not in self.costs:
                self.costs[study.index] = _CostModel(study)
                if not self.sample_counts[study.index].any():
                    self._epoch_seconds[study.index] = study.spec.seconds_per_epoch
        self.costs = {study.index: self.costs[study.index] for study in studies}

    def get_error_factors(self, studies: IntArray | int, deviation_count: float) -> FloatArray:
        """Return by how much a training whose cost is known can differ from its prediction."""
        deviations = np.maximum(np.sqrt(self._variances[studies]), _MIN_DEVIATION)
        return np.asarray(np.exp(deviation_count * deviations))

    def predict_seconds(
        self, studies: IntArray | int, log_costs: FloatArray, epochs: FloatArray
    ) -> FloatArray:
        """Return training times in the shape of `epochs`: (evaluations, sites)."""
        costs = np.exp(log_costs, dtype=np.float32)[:, None]
        return np.asarray(self._epoch_seconds[studies] * costs * epochs)

    def record_trainings(
        self,
        cells: tuple[IntArray, IntArray, IntArray],
        seconds: FloatArray,
        epochs: FloatArray,
        costs: tuple[FloatArray, IntArray],
        now: float,
    ) -> None:
        """Learn from trainings, given by their evaluations, studies and sites in `cells`.

        `costs` has each evaluation's log cost and its number of samples, which this updates.
        """
        (rows, studies, sites), (log_costs, cost_counts) = cells, costs
        predicted = self._epoch_seconds[studies, sites] * np.exp(log_costs[rows]) * epochs
        errors = np.log(seconds / predicted)
        weights = 1 / (1 + (_RESOLUTION_SECONDS / np.minimum(seconds, predicted)) ** 2)
        is_known = self.sample_counts[studies, sites] > 0
        cost_counts += np.bincount(rows[is_known], minlength=len(log_costs))
        changes = np.bincount(rows, errors * is_known, len(log_costs))
        changes = changes / (cost_counts + _COST_PRIOR_COUNT)
        log_costs += changes
        errors -= changes[rows]

        indices, studies = np.unique(studies, return_inverse=True)
        squares = (weights * errors) ** 2
        excess = np.bincount(studies, is_known * (squares - self._variances[indices][studies]))
        self._variances[indices] += excess / (np.bincount(studies, is_known) + _MEMORY)

        counts, table = self.sample_counts[indices], np.log(self._epoch_seconds[indices])
        keys = np.ravel_multi_index((studies, sites), table.shape)
        added = np.bincount(keys, weights, table.size).reshape(table.shape)
        totals = np.maximum(counts, 0) + added
        sums = np.bincount(keys, weights * errors, table.size).reshape(table.shape)
        table += sums / np.where(totals, totals, 1)
        counts = np.where(added, np.minimum(totals, _MEMORY), counts)
        typical = table.mean(axis=1, where=counts > 0, keepdims=True)
        self._epoch_seconds[indices] = np.exp(np.where(counts == 0, typical, table))
        self.sample_counts[indices] = counts
        self._sample_times[indices[studies], sites] = now

    def record_overruns(
        self, studies: IntArray, opened_times: FloatArray, ratios: FloatArray, pending: BoolArray
    ) -> None:
        """Learn from `pending` trainings that have taken `ratios` times their predicted time.

        A site that has reported nothing else of the study meanwhile is slow rather than silent.
        """
        has_no_report = self._sample_times[studies] < opened_times[:, None]
        rows, sites = np.nonzero(pending & has_no_report & (ratios > 1))
        cells = studies[rows], sites
        bounds = self._epoch_seconds[cells] * ratios[rows, sites] * math.exp(_MIN_DEVIATION)
        np.maximum.at(self._epoch_seconds, cells, bounds)
        self.sample_counts[cells] = -1
