"""What both sides derive from a plan: its digest, cohorts, survivor floors and noise."""

import copy

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.fixed_point import SCALE
from blindtune.crypto.keys import compute_digest
from blindtune.privacy.effective_size import MIN_SPLIT_WEIGHT
from blindtune.privacy.noise import compute_site_sigmas
from blindtune.protocol.bitmaps import decode_bitmap, decode_bitmaps
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.frozen_encoding import encode_plan, encode_terms
from blindtune.protocol.messages import (
    COHORT_CLASS_COUNT,
    DEADLINE_RANK_COUNT,
    WHOLE_PLAN,
    Plan,
    Scope,
    StudyTerms,
)
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_datasets import Dataset
from blindtune.protocol.trial_table import TrialTable, get_rungs
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.study import MAX_RUNG_COUNT


class StudyCatalog:
    """The terms of every study, with the fields that rounds need as arrays indexed by study.

    Attributes:
        lowered_weights: The `Plan.site_weights` of new plans. Only the coordinator has them.
    """

    def __init__(self) -> None:
        self.terms: list[StudyTerms] = []
        self.digests: list[bytes] = []
        self.setting_counts: IntArray = np.zeros(0, np.int64)
        self.total_noise: FloatArray = np.zeros((0, MAX_RUNG_COUNT))
        self.rung_epochs: IntArray = np.zeros((0, MAX_RUNG_COUNT), np.int64)
        self.rung_counts: IntArray = np.zeros(0, np.int64)
        self.score_ranges: FloatArray = np.zeros((0, 2))
        self.record_caps: IntArray = np.zeros(0, np.int64)
        self.maximizes: BoolArray = np.zeros(0, np.bool_)
        self.min_weights: FloatArray = np.zeros(0)
        self.reported_metric_counts: IntArray = np.zeros(0, np.int64)
        self.lowered_weights: dict[int, tuple[float, ...]] = {}
        self.tracked_metric_counts: IntArray = np.zeros(0, np.int64)
        self.has_shared_models: BoolArray = np.zeros(0, np.bool_)
        self._codes_by_dataset: dict[str, int] = {}
        self._dataset_codes: IntArray = np.zeros(0, np.int64)

    def add_study(self, terms: StudyTerms) -> None:
        """Append a study. A record cap of 1 stands for none, as it gives equal weights."""
        self.terms.append(terms)
        self.digests.append(compute_digest(encode_terms(terms)))
        self.setting_counts = np.append(self.setting_counts, len(terms.search_space))
        padding = (np.nan,) * (MAX_RUNG_COUNT - len(terms.total_noise))
        self.total_noise = np.vstack([self.total_noise, terms.total_noise + padding])
        self.rung_epochs = np.vstack([self.rung_epochs, terms.rung_epochs + (0,) * len(padding)])
        self.rung_counts = np.append(self.rung_counts, len(terms.rung_epochs))
        self.score_ranges = np.vstack([self.score_ranges, terms.score_range])
        self.record_caps = np.append(self.record_caps, terms.record_cap or 1)
        self.maximizes = np.append(self.maximizes, terms.maximize)
        self.min_weights = np.append(self.min_weights, min(terms.site_weights, default=1))
        metric_count = len(terms.reported_metrics)
        self.reported_metric_counts = np.append(self.reported_metric_counts, metric_count)
        metric_count = len(terms.tracked_metrics)
        self.tracked_metric_counts = np.append(self.tracked_metric_counts, metric_count)
        self.has_shared_models = np.append(self.has_shared_models, bool(terms.shared_models))
        code = self._codes_by_dataset.setdefault(terms.dataset, len(self._codes_by_dataset))
        self._dataset_codes = np.append(self._dataset_codes, code)

    def apply_weights(self, plan: Plan) -> "StudyCatalog":
        """Return a catalog whose terms have the weights of `plan`."""
        if not plan.site_weights:
            return self
        if max(plan.site_weights) >= len(self.terms):
            raise RemoteProtocolError("a plan has site_weights of an unknown study")
        catalog = copy.copy(self)
        catalog.terms, catalog.min_weights = self.terms.copy(), self.min_weights.copy()
        for index, weights in plan.site_weights.items():
            catalog.terms[index] = replace(self.terms[index], site_weights=weights)
            catalog.min_weights[index] = min(weights, default=1)
        return catalog

    def group_by_dataset(self, study_indices: IntArray) -> list[tuple[str, IntArray]]:
        """Return the name of each dataset of these studies, with its indices in `study_indices`."""
        codes = self._dataset_codes[study_indices]
        pairs = (
            (name, np.flatnonzero(codes == code)) for name, code in self._codes_by_dataset.items()
        )
        return sorted(pair for pair in pairs if len(pair[1]))

    def get_total_noise(self, study_indices: IntArray, evaluation_ids: IntArray) -> FloatArray:
        """Return the guaranteed noise of each evaluation's total."""
        return self.total_noise[study_indices, get_rungs(evaluation_ids)]


def compute_terms_digest(
    trials: TrialTable, rows: IntArray, catalog: StudyCatalog, plan_version: int
) -> bytes:
    """Hash the caller's own copy of the settings and study terms of the evaluations in `rows`.

    The terms cover each evaluation's noise and score range. From `plan_version` 3 on, these and the
    evaluation ids determine every argument of a trainer, a shared model included.
    """
    trial_parts = trials.get_public_numbers(rows).astype("<i8"), trials.is_confirmation[rows]
    study_indices = trials.study_indices[rows]
    codes = trials.concatenate_codes(rows, catalog.setting_counts)
    models = trials.select_models(trials.evaluation_ids[rows])
    return compute_digest(
        b"blindtune plan terms",
        study_indices.astype("<i8").tobytes(),
        b"".join(
            catalog.digests[index] for index in np.flatnonzero(np.bincount(study_indices)).tolist()
        ),
        np.where(np.isnan(codes), np.inf, codes).astype("<f8", copy=False).tobytes(),
        *(part.tobytes() for part in trial_parts if plan_version >= 3),
        *(key.to_bytes(8, "little") + model.digest.encode() for key, model in models.items()),
    )


def compute_plan_digest(plan: Plan, table_digest: bytes) -> bytes:
    """Hash a plan and its session table. `table_digest` covers the roster."""
    return compute_digest(b"blindtune plan", table_digest, *encode_plan(plan))


def add_plan_digests(
    plan: Plan, table_digest: bytes, trials: TrialTable, rows: IntArray, catalog: StudyCatalog
) -> Plan:
    """Return `plan` with the digests that follow from the caller's table, settings and terms."""
    plan = replace(plan, terms_digest=compute_terms_digest(trials, rows, catalog, plan.version))
    return replace(plan, digest=compute_plan_digest(plan, table_digest))


def has_valid_digests(
    plan: Plan, table_digest: bytes, trials: TrialTable, rows: IntArray, catalog: StudyCatalog
) -> bool:
    """Return whether `plan` has the digests that `add_plan_digests` gives it."""
    expected = add_plan_digests(plan, table_digest, trials, rows, catalog)
    return (plan.digest, plan.terms_digest) == (expected.digest, expected.terms_digest)


def compute_submission_statement(plan_digest: bytes) -> bytes:
    """Return what a site signs when it submits."""
    return b"blindtune submission" + plan_digest


def select_whole_groups(dataset: Dataset, sites: BoolArray) -> BoolArray:
    """Return those of `sites` whose group has all its active members in `sites`."""
    return dataset.expand_groups(dataset.select_complete_groups(sites))


class PlanCohorts:
    """A plan's participants and cohorts. A cohort is some whole groups and some split members.

    Attributes:
        groups: Shape (evaluations, groups): whether the cohort has the whole group.
        split_members: Shape (evaluations, sites).
        floors: Each evaluation's least number of surviving cohort members.

    Raises:
        RemoteProtocolError: The plan is malformed.
    """

    def __init__(self, plan: Plan, roster: Roster) -> None:
        self._plan = plan
        self._roster = roster
        self.minimum_size = roster.minimum_cohort_size
        try:
            self.dataset = dataset = roster.get_dataset(plan.dataset)
        except InputError as error:
            raise RemoteProtocolError(str(error)) from error
        count, group_count = len(plan.evaluation_ids), len(dataset.group_sizes)
        self.groups: BoolArray = np.broadcast_to(False, (count, group_count))
        self.split_members: BoolArray = np.broadcast_to(False, (count, roster.site_count))
        if plan.is_grouped:
            self.groups = decode_bitmaps(plan.cohorts, count, group_count)
        self.split_counts: IntArray = np.zeros(count, np.int64)
        if split_bitmaps := plan.split_members if plan.is_grouped else plan.cohorts:
            self.split_members = decode_bitmaps(split_bitmaps, count, roster.site_count)
            self.split_counts += self.split_members.view(np.uint8).sum(axis=1, dtype=np.uint16)
        self._split_rows = np.flatnonzero(self.split_counts)
        self._check_fields()
        self.participants = decode_bitmap(plan.participants, roster.site_count)
        self.sizes = self.count_members(dataset.active_mask)
        self.floors: IntArray = np.maximum(roster.minimum_cohort_size, self.sizes - plan.slack)

    def _check_fields(self) -> None:
        plan, count = self._plan, len(self._plan.evaluation_ids)
        expected_length = count if plan.split_members else 0
        if not len(plan.split_weights) == len(plan.noise_factors) == expected_length:
            raise RemoteProtocolError(
                f"split_weights and noise_factors must have {expected_length} elements"
            )
        for name in ("extra_value_counts", "deadline_ranks", "cohort_classes"):
            if len(getattr(plan, name)) not in (0, count):
                raise RemoteProtocolError(f"{name} must have 0 or {count} elements")
        if plan.deadline_ranks.max(initial=0) >= DEADLINE_RANK_COUNT:
            raise RemoteProtocolError(f"deadline_ranks must be below {DEADLINE_RANK_COUNT}")
        if plan.class_count > (limit := COHORT_CLASS_COUNT if plan.has_layers else 1):
            raise RemoteProtocolError(f"cohort_classes must be below {limit}")
        if not ((plan.split_weights >= MIN_SPLIT_WEIGHT) & (plan.split_weights <= 1)).all():
            raise RemoteProtocolError(f"split_weights must be in [{MIN_SPLIT_WEIGHT:g}, 1]")
        if not (plan.noise_factors >= 1).all():
            raise RemoteProtocolError("noise_factors must be at least 1")
        if not self.dataset.has_groups and self.groups.any():
            raise RemoteProtocolError(f"dataset {plan.dataset!r} has no groups")
        if plan.split_members:
            is_whole = self.dataset.expand_groups(self.groups[self._split_rows])
            is_excluded = is_whole | ~self.dataset.active_mask
            if (self.split_members[self._split_rows] & is_excluded).any():
                raise RemoteProtocolError("a split member is in a whole group, or is inactive")

    def count_members(self, sites: BoolArray) -> IntArray:
        """Return how many of `sites` each cohort has."""
        sites = sites & self.dataset.active_mask
        group_sizes = np.bincount(self.dataset.group_indices, sites)
        counts: IntArray = (self.groups.astype(np.float64) @ group_sizes).astype(np.int64)
        if len(rows := self._split_rows):
            counts[rows] += np.count_nonzero(self.split_members[rows] & sites, axis=1)
        return counts

    def select_short(self, survivors: BoolArray) -> BoolArray:
        """Return whether each cohort has fewer `survivors` than its floor."""
        return self.count_members(survivors) < self.floors

    def meets_floors(self, survivors: BoolArray, scope: Scope = WHOLE_PLAN) -> bool:
        """Return whether every cohort in `scope` has its floor of `survivors`."""
        return not self.select_short(survivors)[self._plan.select_scope(scope)].any()

    def select_survivors(self, submitters: BoolArray) -> BoolArray:
        """Return `submitters` without the incomplete groups that any cohort has whole."""
        is_complete = select_whole_groups(self.dataset, submitters)
        return submitters & (is_complete | ~self._select_whole_members())

    def select_evaluations(self, site_index: int) -> BoolArray:
        """Return whether each cohort has the site."""
        is_whole = self.expand_whole_groups(slice(site_index, site_index + 1))[:, 0]
        return is_whole | self.split_members[:, site_index]

    def _select_whole_members(self) -> BoolArray:
        members: BoolArray = self.groups.max(axis=0)[self.dataset.group_indices]
        return members & self.dataset.active_mask

    def select_any_members(self) -> BoolArray:
        """Return the sites that are in at least one cohort."""
        members: BoolArray = self.split_members[self._split_rows].max(axis=0, initial=False)
        return members | self._select_whole_members()

    def expand_whole_groups(self, sites: slice = slice(None)) -> BoolArray:
        """Return which of `sites` are in a whole group, with shape (evaluations, sites)."""
        return self.dataset.expand_groups(self.groups, sites)

    def expand_to_sites(self) -> BoolArray:
        """Return the cohorts with shape (evaluations, sites)."""
        return self.expand_whole_groups() | self.split_members

    def compute_sigmas(self, total_noise: FloatArray) -> IntArray:
        """Return each member's noise per value, with which honest survivors add `total_noise`.

        Any member can subtract its own noise, so at least one counts as a colluder.
        """
        plan, colluder_count = self._plan, self._roster.colluder_count
        if plan.version > 1:
            colluder_count = max(colluder_count, 1)
        honest_counts = self.floors[plan.get_value_positions()] - colluder_count
        return compute_site_sigmas(total_noise, honest_counts, SCALE)
