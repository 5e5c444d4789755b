"""Compares the noise, weights and other terms that sites were sent with the researchers' specs."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.roster import Roster
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.arrays import FloatArray
from blindtune.schema.study import StudySpec
from blindtune.simulation.checker import bounds
from blindtune.simulation.checker.costs import compute_class_sensitivity
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence
from blindtune.simulation.checker.releases import ReleaseTable

_WEIGHT_TOLERANCE = 1e-9


def compute_site_weight(
    roster: Roster, terms: StudyTerms, site_index: int, plan_weights: Mapping[int, Sequence[float]]
) -> float:
    """Return the lowest of the `site_weights` in the site's group, by its members' names.

    `plan_weights` is `Plan.site_weights`.
    """
    dataset, names = roster.get_dataset(terms.dataset), [site.name for site in roster.sites]
    weights_by_name = dict(
        zip(names, plan_weights.get(terms.index, terms.site_weights), strict=False)
    )
    is_group_peer = np.isin(
        dataset.group_indices, dataset.group_indices[site_index : site_index + 1]
    )
    group_peers = np.flatnonzero(is_group_peer & dataset.active_mask).tolist()
    return min((weights_by_name.get(names[index], 1.0) for index in group_peers), default=1.0)


def compute_capped_weight(record_count: int, record_cap: int | None) -> float:
    """Return a site's documented weight, before its group's other members lower it."""
    ratio = record_count / (record_cap or record_count)
    step_count = int(ratio / bounds.SITE_WEIGHT_STEP + _WEIGHT_TOLERANCE)
    return min(max(step_count * bounds.SITE_WEIGHT_STEP, bounds.BASE_SPLIT_WEIGHT), 1.0)


def check_terms(evidence: Evidence, decisions: DecisionTable, releases: ReleaseTable) -> list[str]:
    """Return the violations of the studies' terms, and of what the plans put in their place."""
    violations, checked = [], set[object]()
    for terms in decisions.studies.values():
        if spec := evidence.specs.get(terms.name):
            violations += [
                f"{promise}: sites were sent another {name} than study {terms.name!r} has"
                for promise, name in _find_differences(terms, spec)
            ]
    for plan in releases.plans.values():
        is_split = plan.split_members.any(axis=1)
        if not (plan.noise_factors >= 1).all():
            violations.append(f"P2: round {plan.round_id} has noise_factors below 1")
        weights = plan.split_weights[is_split]
        if not ((weights >= bounds.MIN_SPLIT_WEIGHT) & (weights <= 1)).all():
            violations.append(f"P2: round {plan.round_id} has split_weights outside [1/1024, 1]")
        roster = evidence.rosters[plan.round_id // IDS_PER_ROSTER_VERSION]
        for index in np.unique(decisions.study_indices[plan.rows]).tolist():
            terms, plan_weights = decisions.studies[index], plan.site_weights.get(index)
            spec = evidence.specs.get(terms.name)
            if not (spec and (spec.record_cap or terms.site_weights or plan_weights)):
                continue
            members = np.bitwise_or.reduce(
                plan.cohorts[decisions.study_indices[plan.rows] == index]
            )
            if (key := (roster.version, index, plan_weights, members.tobytes())) in checked:
                continue
            checked.add(key)
            lows, highs = _compute_weight_bounds(evidence, roster, terms, spec)
            for site_index in np.flatnonzero(np.unpackbits(members, bitorder="little")).tolist():
                weight = compute_site_weight(roster, terms, site_index, plan.site_weights)
                if not lows[site_index] <= weight <= highs[site_index]:
                    violations.append(
                        f"P2: round {plan.round_id} gives site {site_index} the weight {weight:g} "
                        f"in study {terms.name!r}, outside "
                        f"[{lows[site_index]:.2f}, {highs[site_index]:.2f}]"
                    )
    return violations


def _find_differences(terms: StudyTerms, spec: StudySpec) -> Iterator[tuple[str, str]]:
    for name, value, expected in (
        ("search_space", terms.search_space, spec.search_space),
        ("rung_epochs", terms.rung_epochs, spec.rung_epochs),
        ("direction", terms.maximize, spec.direction == "maximize"),
        ("score_range", terms.score_range, spec.score_range),
        ("metric", terms.released_metrics, spec.released_metrics),
        ("shared_models", terms.shared_models, spec.shared_models),
        ("dataset", terms.dataset, spec.dataset or terms.dataset),
    ):
        if value != expected:
            yield "P3", name
    if spec.total_noise is not None:
        extra_noise = np.concatenate([terms.reported_noise, *terms.tracked_noise])
        if set(terms.total_noise) != {spec.total_noise} or (extra_noise < spec.total_noise).any():
            yield "P2", "total_noise"


def _compute_weight_bounds(
    evidence: Evidence, roster: Roster, terms: StudyTerms, spec: StudySpec
) -> tuple[FloatArray, FloatArray]:
    """Return each site's lowest and highest correct weight.

    A group can keep the weight of a member that it had in an earlier roster. A site that was absent
    at the study's creation may keep one step too many.
    """
    datasets = [profile.datasets.get(terms.dataset) for profile in evidence.profiles]
    own_weights = np.array(
        [
            compute_capped_weight(item.budget.validation_records, spec.record_cap) if item else 1.0
            for item in datasets
        ]
    )
    lows, dataset = np.full(len(datasets), own_weights.min()), roster.get_dataset(terms.dataset)
    if len(evidence.rosters) == 1:
        lows = np.ones(dataset.group_indices.max() + 1)
        active = np.flatnonzero(dataset.active_mask)
        np.minimum.at(lows, dataset.group_indices[active], own_weights[active])
        lows = lows[dataset.group_indices]
    has_classes = any(item and compute_class_sensitivity(spec.metric, item) for item in datasets)
    if has_classes and not (spec.record_cap or spec.total_noise):  # The planner chooses them.
        lows[:] = bounds.MIN_SITE_WEIGHT
    highs = np.minimum(own_weights + bounds.SITE_WEIGHT_STEP, 1)
    return lows - _WEIGHT_TOLERANCE, highs + _WEIGHT_TOLERANCE
