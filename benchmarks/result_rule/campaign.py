"""Runs one mixture on the production state, commands, study driver and search, in virtual time.

This module stands for the scheduler and the sites: it logs each evaluation's plan and release.
"""

import contextlib
import math
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks.result_rule.mixture import (
    GROUP_SIZE,
    LAST_EPOCHS,
    MAX_LATENCY_MS,
    RUNG_EPOCHS,
    Mixture,
    SiteStatus,
)
from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.leader import commands
from blindtune.coordinator.runtime.proposal_worker import ProposalWorker
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.crypto.fixed_point import SCALE
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.roster import build_roster
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.api import StudyConflictError
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.study import Outcome, StudySpec, StudyState

NAME = "study"
BUDGET = SiteBudget(0.185, 250, 0.01)
CONCURRENT_TRIALS, SCARCE_SLOT_COUNT = 16, 3
ROUND_SECONDS = 3
# The reported metric has the values of the latency, as a fraction of its range.
LATENCY, REPORTED_METRIC = "latency_ms", "brier"
# The share of the studies that get random commands, and per step the rate of a command or failover.
COMMAND_SHARE, EVENT_RATE = 0.4, 0.04
_MAX_STEP_COUNT = 5000


class MixtureCampaign:
    """One study under its faults. It raises `AssertionError` if the study exceeds a limit."""

    def __init__(self, mixture: Mixture) -> None:
        self.mixture, self.now = mixture, 1e9
        self._rng, self._command_rng = (
            np.random.default_rng([mixture.seed, key]) for key in (5, 6)
        )
        self.has_commands = self._command_rng.random() < COMMAND_SHARE
        self.state = CampaignState()
        self._outbox = Outbox(self.state)
        self._replace_leader()
        self._keys = [index.to_bytes(2) * 16 for index in range(mixture.site_count)]
        count = int((~mixture.added_sites).sum())
        names, groups = [f"site-{index}" for index in range(count)], mixture.groups[:count].tolist()
        roster = build_roster("benchmark", names, self._keys[:count], groups=groups)
        self.log_event(records.RosterAdopted(roster))
        self._join_sites(list(range(count)))
        self._roster_change_trial = self._rng.integers(2 * mixture.trial_count)
        self._cancel_trial = self._rng.integers(mixture.trial_count // 2, mixture.trial_count + 1)
        self._due_times: dict[int, float] = {}
        # By confirmation, its position in a sequence. `batch_count` is the highest closed one.
        self._batch_numbers: dict[int, int] = {}
        self.batch_count = 0
        self._execute_command(commands.CreateStudy(self.build_spec()))
        self.study = self.state.studies_by_name[NAME]

    def build_spec(self) -> StudySpec:
        mixture, baseline = self.mixture, self.mixture.baseline
        return StudySpec(
            name=NAME,
            trainer="trainer",
            search_space={name: {"type": "float", "low": 0, "high": 1} for name in "xy"},
            trial_count=mixture.trial_count,
            concurrent_trials=CONCURRENT_TRIALS,
            rung_epochs=RUNG_EPOCHS,
            seconds_per_epoch=1.0,
            sampler="random" if mixture.sampler == "random" else "gaussian_process",
            seed=mixture.seed,
            total_noise=mixture.total_noise,
            max_epochs=mixture.max_epochs,
            max_seconds=mixture.max_seconds,
            baseline=None if baseline is None else dict(zip("xy", baseline.tolist(), strict=True)),
            allow_high_noise=True,
            **self.describe_seed(),
            **self._describe_metrics(),
        )

    def build_profile(self) -> messages.SiteProfile:
        return messages.SiteProfile(BUDGET, 0)

    def describe_seed(self) -> dict[str, Any]:
        """These sites have no code in which a scan could find the trial number."""
        return {"common_seed": self.mixture.has_common_seed}

    def _describe_metrics(self) -> dict[str, Any]:
        fields: dict[str, Any] = {}
        if "constraint" in self.mixture.properties:
            fields["constraints"] = (f"{LATENCY} <= {self.mixture.latency_bound}",)
            fields["measurements"] = {LATENCY: (0, MAX_LATENCY_MS)}
        if "reported_metric" in self.mixture.properties:
            fields |= {"metric": "accuracy", "reported_metrics": (REPORTED_METRIC,)}
        return fields

    def log_event(self, event: records.LogEvent) -> None:
        self._outbox.log_event(event, self.now)

    def _join_sites(self, indices: list[int]) -> None:
        sessions = [messages.Session(self._keys[index], bytes(64)) for index in indices]
        profiles = [self.build_profile()] * len(indices)
        self.log_event(records.SitesJoined(indices, [*sessions], profiles))

    def _replace_leader(self) -> None:
        self._drivers, self._worker = StudyDrivers(self.state, self._outbox), ProposalWorker()

    def _execute_command(self, command: commands.Command) -> None:
        if event := commands.convert_command(self.state, command, self.now):
            self.log_event(event)

    def _try_command(self, command: commands.Command) -> None:
        with contextlib.suppress(InputError, StudyConflictError):
            self._execute_command(command)

    def run_study(self) -> None:
        """Run the study to its end, and again after each command that follows an end."""
        self.run_to_end()
        rng = np.random.default_rng([self.mixture.seed, 7])
        for _ in range(self.has_commands * rng.integers(1, 3)):
            spec, count = self.study.spec, int(rng.integers(2, 4))
            limits = {
                "max_epochs": spec.max_epochs and spec.max_epochs + 2 * count * LAST_EPOCHS,
                "max_seconds": spec.max_seconds and 2 * spec.max_seconds + 100,
            }
            limits = limits if rng.random() < 0.7 else {}
            extension = commands.ExtendStudy(NAME, spec.trial_count + 5 * count, **limits)
            self._try_command(
                extension if rng.random() < 0.5 else self.build_repeats(count, limits)
            )
            self.run_to_end()

    def build_repeats(self, count: int, limits: dict[str, Any]) -> commands.Command:
        return commands.ConfirmStudy(NAME, count, **limits)

    def run_to_end(self) -> None:
        for _ in range(_MAX_STEP_COUNT):
            self._open_evaluations()
            if self.study.is_settled:
                assert self.study.progress.state != StudyState.FAILED, (
                    self.study.progress.end_detail
                )
                return
            self.now = min(self._due_times.values(), default=self.now + 0.1)
            self._close_evaluations()
            self.inject_events()
        raise AssertionError(f"the study has not ended after {_MAX_STEP_COUNT} steps")

    def _open_evaluations(self) -> None:
        study, evaluations = self.study, self.state.evaluations
        slot_count = SCARCE_SLOT_COUNT if "scarce_slots" in self.mixture.faults else math.inf
        free_count = int(min(slot_count - len(evaluations), CONCURRENT_TRIALS))
        is_confirmation = study.trials.is_confirmation
        study.absent_sites = self.mixture.list_offline_sites(
            int((~is_confirmation).sum()), bool(is_confirmation.any())
        )
        for driver in self._drivers.list_drivers(self.now):
            driver.spare_count = driver.idle_count = max(free_count - 1, 0)
            driver.advance_study(min(driver.count_demand(), free_count), None, self.now)
        for request in self._outbox.collect_effects().proposal_requests:
            self._drivers.add_result(self._worker.answer_request(request))
        for driver in self._drivers.list_drivers(self.now):
            if len(steps := driver.get_steps(self.now)[:free_count]):
                self._drivers.open_steps([(driver, np.arange(len(steps)))], self.now)
                self.check_limits()
        added_epochs = study.count_epochs(
            get_rungs(evaluations.evaluation_ids), evaluations.is_confirmation
        )
        for row, trial in enumerate(evaluations.trial_number.tolist()):
            cost = self.mixture.site_costs[self._select_awaited(row)].max()
            seconds = ROUND_SECONDS + round(added_epochs[row] * cost)
            self._due_times.setdefault(trial, self.now + seconds)
            if evaluations.is_confirmation[row]:
                self._batch_numbers.setdefault(trial, self.batch_count + 1)

    def check_limits(self) -> None:
        """Check the limits at the opening of an evaluation."""
        study, spec = self.study, self.study.spec
        assert study.progress.assigned_epochs <= (spec.max_epochs or math.inf)
        assert study.progress.get_running_seconds(self.now) <= (spec.max_seconds or math.inf)
        assert study.progress.started_count <= spec.trial_count
        assert study.spent_precision <= study.precision_budget

    def _select_awaited(self, row: int) -> BoolArray:
        return np.asarray(self.mixture.is_fast | self.state.evaluations.is_complete[row])

    def _close_evaluations(self) -> None:
        for trial in [trial for trial, time in self._due_times.items() if time <= self.now]:
            del self._due_times[trial]
            self.batch_count = max(self.batch_count, self._batch_numbers.get(trial, 0))
            self._close_evaluation(int((self.state.evaluations.trial_number == trial).argmax()))

    def _close_evaluation(self, row: int) -> None:
        evaluations, roster, trials = self.state.evaluations, self.state.roster, self.study.trials
        ids, trial = evaluations.evaluation_ids[[row]], int(evaluations.trial_number[row])
        is_confirmation = bool(trials.is_confirmation[trial])
        key = int((trials.is_confirmation[:trial] == is_confirmation).sum())
        epochs = RUNG_EPOCHS[get_rungs(ids)[0]]
        training = self.run_training(trial, epochs, key, is_confirmation)
        scores, statuses, is_present = (array[: roster.site_count] for array in training)
        ready = is_present & (statuses == SiteStatus.FINISHED)
        awaited = ready & self._select_awaited(row)[: roster.site_count]
        dataset, size = self.study.dataset, roster.minimum_cohort_size
        if dataset.expand_groups(groups := dataset.select_complete_groups(awaited)).sum() < size:
            groups = dataset.select_complete_groups(ready)
        else:
            is_awaited = self._select_awaited(row)[: roster.site_count]
            is_training = np.isin(statuses, [SiteStatus.FINISHED, SiteStatus.LATE])
            statuses[~is_awaited & is_training] = SiteStatus.BUSY
        is_abandoned = ready.sum() < size or not groups.any()
        if is_confirmation or not is_abandoned:
            self.log_site_statuses(ids, statuses, is_confirmation)
        if is_abandoned:
            self.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED))
            return
        metrics = self.mixture.sample_metrics(trials.codes[trial], key, is_confirmation)
        self._release_total(ids, groups, scores, metrics[: roster.site_count], is_confirmation)

    def run_training(
        self, trial: int, epochs: int, key: int, is_confirmation: bool
    ) -> tuple[FloatArray, IntArray, BoolArray]:
        point = self.study.trials.codes[trial]
        return self.mixture.run_training(point, epochs, key, is_confirmation)

    def log_site_statuses(self, ids: IntArray, statuses: IntArray, is_confirmation: bool) -> None:
        failed, late, busy = (
            np.flatnonzero(statuses == status).tolist()
            for status in (SiteStatus.FAILED, SiteStatus.LATE, SiteStatus.BUSY)
        )
        if is_confirmation:
            unfinished = np.flatnonzero(statuses).tolist()
            self.log_event(
                records.ConfirmationsPlanned(ids, [unfinished], {0: failed}, {0: late}, {0: busy})
            )
        elif failed:
            self.log_event(records.SiteFailuresReported(ids, [failed]))

    def _release_total(
        self,
        ids: IntArray,
        groups: BoolArray,
        scores: FloatArray,
        metrics: FloatArray,
        is_confirmation: bool,
    ) -> None:
        """The sites of split groups have almost no weight, so the cohort omits them."""
        state, cohort = self.state, self.study.dataset.expand_groups(groups)
        round_id, sites = state.highest_round_id + 1, encode_bitmap(cohort)
        plan = messages.Plan(
            round_id, sites, True, 0, ids, encode_bitmap(groups), version=messages.PLAN_VERSION
        )
        definition, (rung,) = self.study.definition, get_rungs(ids)
        total_noise = [definition.total_noise[rung]]
        if "constraint" in self.mixture.properties:
            total_noise.append(definition.tracked_noise[0][rung])
        total_noise += definition.reported_noise * is_confirmation
        if count := len(total_noise) - 1:
            plan = replace(plan, extra_value_counts=np.array([count], np.uint8))
        sigmas = PlanCohorts(plan, state.roster).compute_sigmas(np.array(total_noise))
        sums = np.array([scores, *[metrics] * count])[:, cohort].sum(axis=1)
        totals = self._rng.normal(sums * SCALE, sigmas * math.sqrt(cohort.sum()))
        words = totals.astype(np.int64).view(np.uint64)
        self.log_event(records.RoundOpened(round_id))
        self.log_event(records.RoundPlanned(plan))
        self.log_event(records.RoundCommitted(round_id, sites, b"", words, b"", []))
        self.log_event(records.RoundReleased(round_id, ids, words, state.get_release_outcomes(ids)))

    def inject_events(self) -> None:
        mixture, study, rng = self.mixture, self.study, self._command_rng
        has_confirmation = not np.isnan(study.trials.means[study.trials.is_confirmation]).all()
        is_due = has_confirmation or len(study.trials) > self._roster_change_trial
        if is_due and self.state.roster.site_count < mixture.site_count:
            self._add_sites()
        if "failover" in mixture.faults and self._rng.random() < EVENT_RATE:
            self._replace_leader()
            self._close_unreleased(self._rng.random(len(self._due_times)) < 0.5, Outcome.ABANDONED)
        if "cancel" in mixture.faults and len(study.trials) > self._cancel_trial:
            self._try_command(commands.SetStudyState(NAME, StudyState.CANCELLED))
            self._close_unreleased(np.ones(len(self._due_times), np.bool_), Outcome.CANCELLED)
        if study.progress.state == StudyState.PAUSED and rng.random() < 0.3:
            self._try_command(commands.SetStudyState(NAME, StudyState.RUNNING))
        if self.has_commands and not study.progress.state.is_terminal and rng.random() < EVENT_RATE:
            options: list[commands.Command] = [
                commands.SetStudyState(NAME, StudyState.PAUSED),
                commands.EnqueueTrials(
                    NAME, [dict(zip("xy", rng.random(2).tolist(), strict=True))]
                ),
                commands.ExtendStudy(NAME, study.spec.trial_count + int(rng.integers(1, 8))),
            ]
            self._try_command(options[rng.integers(len(options))])

    def _close_unreleased(self, rows: BoolArray, outcome: Outcome) -> None:
        evaluations = self.state.evaluations
        for trial in evaluations.trial_number[rows].tolist():
            del self._due_times[trial]
        if rows.any():
            self.log_event(records.EvaluationsClosed(evaluations.evaluation_ids[rows], outcome))

    def _add_sites(self) -> None:
        indices = np.flatnonzero(self.mixture.added_sites).tolist()
        keys = {f"site-{index}": self._keys[index] for index in indices}
        labels = {f"site-{index}": index // GROUP_SIZE for index in indices}
        roster = change_roster(self.state.roster, added_keys=keys, group_labels=labels)
        self.log_event(records.RosterAdopted(roster))
        self._join_sites(list(range(roster.site_count)))
        self._replace_leader()
