"""The input of every search algorithm: one study's trials and releases."""

from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array
from blindtune.schema.study import Outcome

# A release with this multiple of its study's lowest noise had an outage.
OUTAGE_NOISE_RATIO = 4.0


def select_attempts(outcomes: UInt8Array) -> BoolArray:
    """Return which trials count towards a limit on attempts, given their `outcomes` by rung.

    A running study's evaluation is cancelled if sites decline it whatever its settings. Each new
    leader makes such an offer to suspended trainers, so one outage could use up every attempt.
    """
    return np.asarray((outcomes != Outcome.CANCELLED.value).all(axis=1))


@dataclass(frozen=True)
class Population:
    """The sites whose weighted mean score is the true score. One element per roster position.

    Attributes:
        weights: At most 1, and 0 for a site outside the study's dataset.
        log_index: The log index of the latest roster that changed those sites, or 0.
        replaced_indices: Pairs of a site's former roster position, under another key, and its
            present one.
    """

    weights: FloatArray
    group_indices: IntArray
    log_index: int = 0
    replaced_indices: tuple[tuple[int, int], ...] = ()

    @property
    def shares(self) -> FloatArray:
        """Each site's share of the true score."""
        return np.asarray(self.weights / self.weights.sum())

    @property
    def effective_count(self) -> float:
        """The number of equally weighted sites whose mean has the same variance."""
        return float(self.weights.sum() ** 2 / (self.weights @ self.weights))

    @property
    def extended_groups(self) -> IntArray:
        """Like `group_indices`, with a further group for the sites outside the population."""
        return np.where(self.weights > 0, self.group_indices, self.group_indices.max() + 1)

    def expand_to_groups(self, sites: BoolArray) -> BoolArray:
        """Return, along the last axis, the active sites in the groups of the active `sites`."""
        groups, is_active = self.group_indices, self.weights > 0
        members = (groups[:, None] == np.arange(groups.max() + 1)) & is_active[:, None]
        counts = sites.astype(np.float32) @ members.astype(np.float32)
        return np.asarray((counts > 0)[..., groups] & is_active)

    def move_replaced_sites(self, sites: BoolArray) -> BoolArray:
        """Move each former position of `sites`, along its last axis, to the present one."""
        for former_index, index in self.replaced_indices:
            sites[..., index] |= sites[..., former_index]
            sites[..., former_index] = False
        return sites


@dataclass(frozen=True)
class StudyResults:
    """One row per started trial, in the order of trial numbers.

    Attributes:
        codes: Shape (trials, settings): configurations as `SearchSpace` codes.
        means: Shape (trials, rungs): released cohort means in the study's units, NaN without a
            release. Noise can put a mean outside the score range.
        noise_sds: Shape (trials, rungs): the standard deviation of each mean's privacy noise.
        outcomes: Shape (trials, rungs): `Outcome` values.
        cohorts: Shape (trials, rungs, bytes): the sites in each release; see `unpack_cohorts`.
        split_weights: Shape (trials, rungs): the relative weight, in the release, of a member
            whose group is incomplete.
        is_complete: Shape (trials, rungs): the evaluation waits for every group.
        has_failed: Shape (trials, rungs): it was abandoned because the sites' trainers failed.
        is_confirmation: Shape (trials,): the trial is a confirmation, and has only the last rung.
        next_trials: Shape (trials,): the first trial that started after the trial's first release.
            Without it, `concurrent_trials` are assumed to have been open.
        unfinished_sites: By confirmation, the sites that were still training it, had failed or
            had declined when its cohort was chosen. Without an entry, any site may have.
        failed_sites: By confirmation, those of `unfinished_sites` whose trainer had failed.
        late_sites: Likewise, those that were connected and still training it.
        busy_sites: Likewise, the other connected ones that had queued it, or were not awaited.
        failure_bitmaps: Shape (trials, any bytes): the sites whose trainer failed at a released
            evaluation of the search; see `unpack_failures`.
        outdated_trials: The confirmations that closed before `population.log_index`.
        population_indices: Shape (trials, rungs): `population.log_index` at each release. Without
            it, the sites have never changed.
        tracked_means: Shape (trials, rungs, `StudySpec.tracked_metrics`): like `means`. The same
            holds for `tracked_noise_sds`.
    """

    codes: FloatArray
    means: FloatArray
    noise_sds: FloatArray
    outcomes: UInt8Array
    cohorts: UInt8Array
    split_weights: FloatArray
    is_complete: BoolArray
    has_failed: BoolArray
    is_confirmation: BoolArray
    population: Population
    next_trials: IntArray | None = None
    unfinished_sites: dict[int, list[int]] = field(default_factory=dict)
    failed_sites: dict[int, list[int]] = field(default_factory=dict)
    late_sites: dict[int, list[int]] = field(default_factory=dict)
    busy_sites: dict[int, list[int]] = field(default_factory=dict)
    failure_bitmaps: UInt8Array | None = None
    outdated_trials: frozenset[int] = frozenset()
    population_indices: IntArray | None = None
    tracked_means: FloatArray = field(default_factory=lambda: np.zeros((0, 0, 0)))
    tracked_noise_sds: FloatArray = field(default_factory=lambda: np.zeros((0, 0, 0)))

    def select_outage_releases(self, min_noise_sd: float) -> BoolArray:
        """Return, by trial and rung, the releases that an outage made noisier than this."""
        lowest_noise = np.fmin.reduce(self.noise_sds, axis=None, initial=np.inf)
        return np.asarray(self.noise_sds > max(min_noise_sd, OUTAGE_NOISE_RATIO * lowest_noise))

    def mark_sites(self, indices: Mapping[int, list[int]], trials: IntArray) -> BoolArray:
        """Return the site `indices` of each of `trials`, with shape (`trials`, sites)."""
        sites = np.zeros((len(trials), len(self.population.weights)), np.bool_)
        for row, trial in zip(sites, trials.tolist(), strict=True):
            row[indices.get(trial, [])] = True
        return self.population.move_replaced_sites(sites)

    def unpack_cohorts(self, trials: IntArray, rungs: IntArray | int) -> BoolArray:
        """Return the sites in each of these releases, with shape (releases, sites)."""
        return self._unpack_sites(self.cohorts[trials, rungs])

    def unpack_failures(self, trials: IntArray) -> BoolArray:
        """Return `failure_bitmaps` with shape (`trials`, sites)."""
        if self.failure_bitmaps is None or not self.failure_bitmaps.size:
            return np.zeros((len(trials), len(self.population.weights)), np.bool_)
        return self._unpack_sites(self.failure_bitmaps[trials])

    def _unpack_sites(self, bitmaps: UInt8Array) -> BoolArray:
        site_count = len(self.population.weights)
        sites = np.unpackbits(bitmaps, axis=-1, count=site_count, bitorder="little")
        return self.population.move_replaced_sites(sites.view(np.bool_))
