"""Writes the log records of synthetic studies, and keeps the values that the API must return."""

import time

import numpy as np
from msgspec.structs import replace

from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.messages import DatasetProfile, Plan, Session, SiteProfile
from blindtune.protocol.plan_builder import add_split_members, create_plan
from blindtune.protocol.trial_table import IDS_PER_ROSTER_VERSION
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import (
    MAX_RUNG_COUNT,
    Estimate,
    Outcome,
    Recommendation,
    StudySpec,
    StudyState,
)

SEARCH_SPACE = {
    "learning_rate": {"type": "float", "low": 1e-5, "high": 1e-1, "log": True},
    "batch_size": {"type": "int", "low": 16, "high": 250, "step": 16},
    "dropout": {"type": "float", "low": 0.0, "high": 0.75, "step": 0.1},
    "optimizer": {"type": "categorical", "choices": ["adam", "sgd"]},
    "momentum": {"type": "float", "low": 0.0, "high": 0.99, "when": {"optimizer": ["sgd"]}},
}
PARAMS = {"learning_rate": 0.001, "batch_size": 32, "dropout": 0.3, "optimizer": "adam"}
TOTAL_NOISE = 0.5
VALIDATION_RECORDS = 2000


def build_spec(name="chest", **overrides):
    defaults = {"trainer": "classifier", "search_space": SEARCH_SPACE, "total_noise": TOTAL_NOISE}
    return StudySpec(name=name, **{**defaults, "trainer_version": "any", **overrides})


class CampaignWriter:
    """The score depends mostly on the first setting. The best third of each rung is promoted.

    Attributes:
        releases: Maps (study name, trial, epochs) to (outcome name, mean, cohort mask).
        params: Maps a study name to its trials' configurations.
    """

    def __init__(self, cluster, rho_budget=0.2):
        self.cluster, self.releases, self.params = cluster, {}, {}
        self._rng = np.random.default_rng(0)
        self._time = time.time() - 86400
        self._next_trial_id = self._round_id = IDS_PER_ROSTER_VERSION
        self._budget = SiteBudget(rho_budget, VALIDATION_RECORDS, 0.2)
        self.join_sites(range(cluster.roster.site_count))

    def join_sites(self, indices, trainers=None, allowed_studies=None, **dataset_fields):
        datasets = {"default": DatasetProfile(self._budget, trainers=trainers, **dataset_fields)}
        profiles = [SiteProfile(self._budget, 0, datasets, allowed_studies)] * len(indices)
        sessions = [Session(bytes(32), bytes(64))] * len(indices)
        self._append_event(records.SitesJoined(list(indices), sessions, profiles))

    def add_study(
        self, spec, batch_count, batch_size, open_count=0, abandoned_count=0, is_training=True
    ):
        """Finish `batch_count * batch_size` trials, then abandon some and leave some open."""
        index = len(self.params)
        self.params[spec.name] = []
        noise = (TOTAL_NOISE,) * len(spec.rung_epochs)
        reported_noise = (TOTAL_NOISE,) * len(spec.reported_metrics)
        self._append_event(records.StudyCreated(spec, noise, reported_noise=reported_noise))
        best_quality = -np.inf
        for batch in range(batch_count):
            first_trial = len(self.params[spec.name])
            ids, qualities = self._start_trials(spec, index, batch_size)
            rows = np.arange(batch_size)
            for rung in range(len(spec.rung_epochs)):
                trials = first_trial + rows
                rows = rows[self._release_rung(spec, rung, trials, ids[rows], qualities[rows])]
            if qualities.max() > best_quality:
                best_quality, margin = qualities.max(), 0.05 / (1 + batch)
                low, high = spec.score_range
                scores = best_quality if spec.direction == "maximize" else 1 - best_quality
                bounds = (low + (high - low) * (scores + np.array([0, -margin, margin]))).tolist()
                best = Recommendation(first_trial + int(qualities.argmax()), *bounds)
                self._append_event(records.RecommendationChanged(index, best))
        if abandoned_count:
            ids, _ = self._start_trials(spec, index, abandoned_count)
            self._append_event(records.EvaluationsClosed(ids, Outcome.ABANDONED))
        if open_count:
            ids, _ = self._start_trials(spec, index, open_count)
            if is_training:
                self._append_event(records.DeadlinesStarted(ids))
        else:
            self._append_event(records.StudyStateChanged(index, StudyState.COMPLETED))

    def confirm_study(self, name, winner_values, baseline_values, missing_site):
        """Release the recommendation and the baseline, with a score and each reported metric."""
        replica = self.cluster.replicas[-1]
        replica.apply_entries()
        state, roster = replica.state, self.cluster.roster
        study = state.studies_by_name[name]
        trial, params = len(self.params[name]), self.params[name][study.recommendation.trial]
        self.params[name] += [params, study.spec.baseline]
        codes = study.space.encode_params(self.params[name][-2:]).ravel()
        first_id, self._next_trial_id = self._next_trial_id, self._next_trial_id + 2
        studies, kinds = np.full(2, study.index), np.full(2, records.EvaluationKind.CONFIRMATION)
        self._append_event(records.TrialsStarted(first_id, studies, codes, kinds.astype(np.uint8)))

        ids = (first_id + np.arange(2)) * MAX_RUNG_COUNT + len(study.spec.rung_epochs) - 1
        ready = np.tile(np.arange(roster.site_count) != missing_site, (2, 1))
        balances = state.exposure.get_balances(study.dataset.name, state.profiles)
        cohorts = add_split_members(study.dataset, ready, roster.site_count, balances)
        self._round_id += 1
        plan = create_plan(
            self._round_id, ready[0], study.dataset, ids, studies, cohorts, 0, state.catalog,
            balances, roster.minimum_cohort_size, is_confirmation=np.ones(2, bool),
        )  # fmt: skip
        weight = ready[0].sum() - (1 - plan.split_weights[0]) * cohorts.split_members[0].sum()
        values = [winner_values[0], baseline_values[0], *winner_values[1:], *baseline_values[1:]]
        self._release_plan(plan, weight * np.array(values), np.full(2, Outcome.COMPLETED))

        margins = np.array([0, -0.004, 0.004])
        score, gain = (values[0] + margins).tolist(), (values[0] - values[1] + margins).tolist()
        result = Recommendation(trial, *score, 1, (missing_site,), gain=Estimate(*gain))
        self._append_event(records.RecommendationChanged(study.index, result))

    def end_study(self, name, **result_fields):
        """Complete the study, with these fields replaced in its recommendation."""
        replica = self.cluster.replicas[-1]
        replica.apply_entries()
        study = replica.state.studies_by_name[name]
        result = replace(study.recommendation, **result_fields)
        self._append_event(records.RecommendationChanged(study.index, result))
        self._append_event(records.StudyStateChanged(study.index, StudyState.COMPLETED))

    def _release_plan(self, plan, sums, outcomes):
        round_id, totals = plan.round_id, np.rint(sums * SCALE).astype(np.int64).view(np.uint64)
        for event in (
            records.DeadlinesStarted(plan.evaluation_ids),
            records.RoundOpened(round_id),
            records.RoundPlanned(plan),
            records.RoundCommitted(round_id, plan.participants, b"", totals, b"", []),
            records.RoundReleased(round_id, plan.evaluation_ids, totals, outcomes.astype(np.uint8)),
        ):
            self._append_event(event)

    def _append_event(self, event):
        self._time += 1.0
        self.cluster.append_event(event, self._time)

    def _start_trials(self, spec, study_index, count):
        space = SearchSpace(spec.search_space)
        codes = space.sample_codes(self._rng, count)
        self.params[spec.name] += space.decode_params(codes)
        first_id, self._next_trial_id = self._next_trial_id, self._next_trial_id + count
        self._append_event(
            records.TrialsStarted(first_id, np.full(count, study_index), codes.ravel())
        )
        distances = np.nan_to_num(space.convert_to_unit(codes) - 0.6) ** 2
        qualities = 0.9 - distances @ 0.3 ** np.arange(len(space.names))
        return (first_id + np.arange(count)) * MAX_RUNG_COUNT, qualities

    def _release_rung(self, spec, rung, trials, first_rung_ids, qualities):
        """Release one round, in which each cohort lacks one site. Return the promoted mask."""
        count, site_count = len(trials), self.cluster.roster.site_count
        cohorts = np.arange(site_count) != self._rng.integers(site_count, size=(count, 1))
        scores = qualities * (1 - 0.3 * (0.5**rung - 0.5 ** (len(spec.rung_epochs) - 1)))
        scores = scores + self._rng.normal(0, 0.005, count)
        is_promoted = scores >= np.quantile(scores, 2 / 3)
        outcomes = np.where(is_promoted, Outcome.PROMOTED.value, Outcome.PRUNED.value)
        if rung == len(spec.rung_epochs) - 1:
            outcomes[:] = Outcome.COMPLETED.value
        scores = scores if spec.direction == "maximize" else 1 - scores
        ids, all_sites = first_rung_ids + rung, encode_bitmap(self.cluster.roster.active_mask)
        round_id = self._round_id = self._round_id + 1
        plan = Plan(round_id, all_sites, False, 0, ids, encode_bitmap(cohorts), bytes(32))
        self._release_plan(plan, scores * (site_count - 1), outcomes)
        low, high = spec.score_range
        for trial, outcome, score, cohort in zip(trials, outcomes, scores, cohorts, strict=True):
            release = Outcome(outcome).name.lower(), low + (high - low) * score, cohort
            self.releases[spec.name, int(trial), spec.rung_epochs[rung]] = release
        return is_promoted
