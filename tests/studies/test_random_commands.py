"""Random commands in every state, with outages, divergences, failovers and roster changes."""

import numpy as np
import pytest

from blindtune.coordinator.api.views import capture_evaluations
from blindtune.coordinator.leader.commands import (
    ConfirmStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
)
from blindtune.protocol import records
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, Outcome, ResultStatus, StudyState
from tests.studies.support import SPACE, ScriptedCampaign

BASELINE_X = 0.03125
# The notice lists this many of the missing configurations, and counts the others.
LISTED_COUNT = 5


class RandomRun(ScriptedCampaign):
    """One study. It keeps its own record of what was acknowledged."""

    def __init__(self, seed):
        super().__init__(site_count=12)
        self.rng = rng = np.random.default_rng(seed)
        self.cliff = rng.choice([0.5, 0.8, 2.0])
        self.limits = {
            "trial_count": int(rng.integers(2, 15)),
            "max_epochs": rng.choice([None, None, 60]),
            "max_seconds": rng.choice([None, None, 25]),
        }
        self.study = self.create_study(
            search_space={"x": SPACE["x"]},
            sampler="gaussian_process" if seed % 8 == 0 else "random",
            concurrent_trials=int(rng.integers(1, 7)),
            baseline=rng.choice([None, {"x": BASELINE_X}]),
            total_noise=rng.choice([None, 0.02]),
            budget_fraction=0.05,
            seed=seed,
            **self.limits,
        )
        self.enqueued_values, self.repeat_count = set(), 0
        self.is_stopped, self.running_seconds = False, 0.0

    def compute_true_scores(self, x, rungs=2):
        return (0.4 + 0.5 * x) * ((rungs < 2) | (x <= self.cliff))

    def compute_scores(self, codes):
        rungs = get_rungs(self.state.evaluations.evaluation_ids)
        return self.compute_true_scores(codes[:, 0], rungs)

    def request_advice(self):
        self.running_seconds += self.study.progress.state == StudyState.RUNNING
        super().request_advice()

    def open_queued_steps(self, step_limit=None):
        trials, epochs = self.study.trials, self.study.progress.assigned_epochs
        trial_count = len(trials)
        super().open_queued_steps(step_limit)
        if self.study.progress.assigned_epochs > epochs:
            assert not self.is_stopped
            assert self.study.progress.open_count <= self.study.spec.concurrent_trials
            assert self.study.progress.assigned_epochs <= (self.limits["max_epochs"] or np.inf)
            assert self.running_seconds <= (self.limits["max_seconds"] or np.inf)
        if not trials.is_confirmation[trial_count:].all():
            is_lost = np.isin(trials.outcomes, [Outcome.ABANDONED, Outcome.CANCELLED]).any(axis=1)
            assert (~is_lost & ~trials.is_confirmation).sum() <= self.limits["trial_count"]
            assert not self.repeat_count

    def try_command(self, command):
        """Return whether the command was acknowledged."""
        try:
            self.execute_command(command)
        except (InputError, StudyConflictError):
            return False
        return True

    def enqueue_trials(self):
        values = (self.rng.integers(1, 16, self.rng.integers(1, 4)) / 16).tolist()
        extension = self.study.progress.extension
        if self.try_command(EnqueueTrials("study", [{"x": value} for value in values])):
            self.enqueued_values.update(values)
            if self.study.progress.extension is not extension:  # An ended study runs only these.
                room = self.study.spec.trial_count - self.study.progress.started_count
                assert room <= len(self.enqueued_values)
                self.limits["trial_count"], self.repeat_count = self.study.spec.trial_count, 0

    def extend_study(self):
        name = str(self.rng.choice([*self.limits, "trial_count"]))
        value = max(int((self.limits[name] or 60) * self.rng.uniform(0.6, 2)), 1)
        if self.try_command(ExtendStudy("study", **{name: value})):
            self.limits[name] = value
            self.repeat_count *= self.study.repeat_request is not None

    def confirm_study(self):
        if self.try_command(ConfirmStudy("study", count := int(self.rng.integers(2, 5)))):
            self.repeat_count = count

    def change_state(self):
        states = [StudyState.PAUSED, StudyState.RUNNING, StudyState.CANCELLED]
        state = states[self.rng.choice(3, p=[0.3, 0.66, 0.04])]
        if self.try_command(SetStudyState("study", state)):
            self.is_stopped = state != StudyState.RUNNING
            if state.is_terminal and len(ids := self.state.evaluations.evaluation_ids.copy()):
                self.log_event(records.EvaluationsClosed(ids, Outcome.CANCELLED))

    def change_sites(self):
        roster = self.state.roster
        revoked = [11] if roster.active_count == 12 and self.rng.random() < 0.5 else []
        self.log_event(records.RosterAdopted(change_roster(roster, revoked_indices=revoked)))

    def run_actions(self):
        actions = {
            self.request_advice: 25,
            self.open_queued_steps: 25,
            self.release_evaluations: 15,
            self.enqueue_trials: 5,
            self.extend_study: 4,
            self.confirm_study: 6,
            self.change_state: 4,
            self.replace_leader: 2,
            self.change_sites: 1,
            lambda: self.abandon_evaluations(is_planned=self.rng.random() < 0.5): 2,
            lambda: self.fail_evaluations(self.state.evaluations.evaluation_ids[:2].copy()): 1,
        }
        weights = np.array(list(actions.values()))
        for action in self.rng.choice(list(actions), 250, p=weights / weights.sum()):
            had_repeats = self.repeat_count and not self.study.progress.state.is_terminal
            action()
            assert self.repeat_count or not had_repeats, "a command dropped unfinished repeats"
        self.is_stopped &= not self.try_command(SetStudyState("study", StudyState.RUNNING))
        self.run_to_end()


@pytest.mark.parametrize("seed", [*range(40), 95, 123])
def test_each_acknowledged_request_is_carried_out_or_named(seed):
    run = RandomRun(seed)
    run.run_actions()
    study, notice = run.study, run.get_notice(run.study) or ""
    export, result = capture_evaluations(run.state, study)(), study.recommendation
    values, is_released = export.codes[export.trials, 0], ~np.isnan(export.means)
    is_confirmed = is_released & export.is_confirmation
    assert study.progress.is_final

    if missing := run.enqueued_values - set(values[is_released].tolist()):
        assert "Enqueued configurations without a release" in notice
        if notice.count('{"x":') < LISTED_COUNT:
            assert all(f'{{"x":{value}}}' in notice for value in missing)
    is_lost = np.isin(export.outcomes, [Outcome.ABANDONED, Outcome.CANCELLED])
    kept_trials = np.setdiff1d(export.trials[~export.is_confirmation], export.trials[is_lost])
    assert len(set(export.codes[kept_trials, 0].tolist())) == len(kept_trials)
    if study.progress.finished_count < run.limits["trial_count"]:
        assert notice or study.progress.end_reason == EndReason.CANCELLED
    if run.repeat_count and result and result.status == ResultStatus.CONFIRMED:
        for value in [export.codes[result.trial, 0]] + [BASELINE_X] * bool(study.spec.baseline):
            assert (values[is_confirmed] == value).sum() > run.repeat_count
    if result and result.status == ResultStatus.PROVISIONAL:
        assert "provisional" in notice

    diverged = values[export.means < 0.01]
    has_last_rung_success = (export.means[export.rungs == 2] > 0.01).any()
    has_only_divergences = len(set(diverged.tolist())) > 1 and not has_last_rung_success
    if result is None:
        assert np.isin(values[is_released], diverged).all() or has_only_divergences
        return
    assert not has_only_divergences or result.status == ResultStatus.PROVISIONAL
    value = export.codes[result.trial, 0]
    assert value not in diverged and value in values[is_released]
    assert result.confirmation_count <= (values[is_confirmed] == value).sum()
    if result.gain:
        assert {BASELINE_X} < set(values[is_confirmed].tolist())
    is_current = np.bitwise_count(export.cohorts).sum(axis=1) == run.state.roster.active_count
    margins = 3 * export.noise_sds
    assert not (export.means - margins > result.upper_bound)[is_confirmed & is_current].any()
    assert result.lower_bound - 1e-6 <= run.compute_true_scores(value)
    assert not result.confirmation_count or run.compute_true_scores(value) <= result.upper_bound
