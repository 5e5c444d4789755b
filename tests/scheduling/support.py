"""Runs the production leader on modelled sites, with a search that only proposes new trials."""

import dataclasses
import functools

import msgspec
import numpy as np

from blindtune.coordinator.effects import ProposalResult
from blindtune.protocol import records
from blindtune.protocol.bitmaps import decode_bitmap, unpack_rows
from blindtune.protocol.records import EvaluationKind
from blindtune.search.advice import NEW_TRIAL, Advice, Steps
from blindtune.simulation.campaign import build_studies
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.dropouts import ROUND_STEP_COUNT


class ConstantScores:
    """An epoch costs `site_costs[site]` times `cost_base` to the power of the setting."""

    direction = "maximize"

    def __init__(self, site_count, seed, site_costs=None, cost_base=1.0):
        self.search_space = {"exponent": {"type": "float", "low": -1.0, "high": 1.0}}
        self._site_costs = np.ones(site_count) if site_costs is None else site_costs
        self._cost_base = cost_base

    def compute_scores(self, site_index, params, epochs):
        return np.full(len(epochs), 0.5)

    def compute_epoch_costs(self, site_index, params):
        return self._site_costs[site_index] * self._cost_base ** params["exponent"]


def _propose_trials(kinds, rng, request):
    count = min(request.limits.step_count, request.limits.trial_count)
    kind = rng.choice(kinds[request.study_index] if isinstance(kinds, dict) else kinds, count)
    steps = Steps(
        np.full(count, NEW_TRIAL),
        np.zeros(count, np.int64),
        rng.uniform(-1, 1, (count, 1)),
        is_complete=kind != EvaluationKind.PARTIAL,
        is_confirmation=kind == EvaluationKind.CONFIRMATION,
    )
    return ProposalResult(request.study_index, Advice(steps, np.zeros(0, np.int64), None))


def build_campaign(
    site_costs,
    minimum_size,
    seconds,
    *,
    studies=({},),
    kinds=(EvaluationKind.PARTIAL,),
    cost_base=1.0,
    faults=(),
    total_noise=1.0,
    privacy_overrides=(),
    **site_fields,
):
    """Return a campaign in groups of 2, with one rung of 10 s and a deadline of 135 s."""
    defaults = {
        "objective": f"{__name__}:ConstantScores",
        "trial_count": 100_000,
        "seconds_per_epoch": 10.0,
    }
    tables = {
        "time_limit_seconds": seconds,
        "sites": {"count": len(site_costs), "group_size": 2} | site_fields,
        "links": {"round_trip_ms": 100},
        "aggregation": {"minimum_cohort_size": minimum_size, "rung_epochs": [1]},
        "privacy": {"total_noise": total_noise, "overrides": privacy_overrides},
        "studies": [
            defaults | fields | {"name": str(index)} for index, fields in enumerate(studies)
        ],
        "faults": faults,
    }
    scenario = msgspec.convert(tables, Scenario)
    objective = ConstantScores(len(site_costs), 0, np.array(site_costs, float), cost_base)
    campaign = ModelCampaign(
        scenario,
        [dataclasses.replace(study, objective=objective) for study in build_studies(scenario)],
        answer_request=functools.partial(_propose_trials, kinds, np.random.default_rng(0)),
    )
    campaign.loop.call_later(0, _set_dropout_rate, campaign, scenario.sites)
    return campaign


def _set_dropout_rate(campaign, sites):
    """Start from the true rate, which the engine would learn only from thousands of requests."""
    rate = sites.dropout_probability * sites.mid_round_dropout_fraction / ROUND_STEP_COUNT
    campaign.leader._engine._context.dropout_rate = rate


def run_campaign(*arguments, **fields):
    """Run `build_campaign`, and check that it abandons nothing."""
    result = build_campaign(*arguments, **fields).run_campaign()
    assert len(result.state.history) == result.state.release_count > 0
    return result


def get_cohorts(result):
    """Return the releases' cohorts, in the shape (releases, sites)."""
    return unpack_rows(result.state.history.cohort, result.state.roster.site_count)


def list_plan_times(result):
    logged = map(records.decode_record, result.payloads)
    return [record.time for record in logged if isinstance(record.event, records.RoundPlanned)]


def get_durations(result):
    return result.state.history.closed_time - result.state.history.opened_time


def get_assignments(result):
    """Return the successive sets of sites, by evaluation id."""
    assignments = {}
    for event in (records.decode_record(payload).event for payload in result.payloads):
        if isinstance(event, records.EvaluationsAssigned):
            sites = decode_bitmap(event.sites, result.state.roster.site_count)
            for evaluation_id in event.evaluation_ids.tolist():
                assignments.setdefault(evaluation_id, []).append(sites)
    return assignments


def list_assignments(result):
    return list(get_assignments(result).values())


def build_fault(kind, at_seconds, duration_seconds=1e6, **fields):
    return {"kind": kind, "at_seconds": at_seconds, "duration_seconds": duration_seconds} | fields
