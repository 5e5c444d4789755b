"""Drives a `SubprocessBackend` as the agent does, and records its reports."""

import itertools

import numpy as np
from msgspec.structs import replace

from blindtune.protocol.messages import LogPosition, StudyEnd
from blindtune.schema.space import SearchSpace
from blindtune.site.core.effects import TrainingBatch
from blindtune.site.ledger.state import LedgerState
from blindtune.site.training.subprocess_backend import SubprocessBackend
from tests.site.builders import create_terms
from tests.support.waiting import wait_until

FAILURE, INTERRUPTION = "failure", "interruption"
# All drivers follow one log, so that its index also rises across restarts.
LOG_INDICES = itertools.count(1)


class BackendDriver:
    def __init__(self, policy, directory, ledger=None, seed_key=b""):
        self.ledger = ledger or LedgerState()
        self.advance_log()
        self.alarms, self.results, self.reported_scores = [], {}, {}
        self.charged_failures, self.failed_retries = [], []
        self.is_retry_affordable = True
        self.backend = SubprocessBackend(
            policy,
            directory,
            directory / "data",
            self.alarms.append,
            on_first_failure=self.charged_failures.append,
            on_failed_retry=self.failed_retries.append,
            charge_retry=lambda evaluation: self.is_retry_affordable,
            get_ledger=lambda: self.ledger,
            seed_key=seed_key,
        )
        self.health = next(iter(self.backend.health.values()))
        self.terms = create_terms(search_space=policy.trainers["model"].settings)

    def advance_log(self):
        self.ledger.position = LogPosition(next(LOG_INDICES), bytes(32), 1)

    def report_results(self, evaluation_ids, scores, reported_scores=None):
        self.results.update(zip(evaluation_ids.tolist(), scores.tolist(), strict=True))
        self.reported_scores.update(reported_scores or {})

    def report_failures(self, evaluation_ids):
        self.results.update(dict.fromkeys(evaluation_ids.tolist(), FAILURE))

    def report_interruptions(self, evaluation_ids):
        self.results.update(dict.fromkeys(evaluation_ids.tolist(), INTERRUPTION))

    def start_trial(self, params="succeed", trial_id=0, rung=0, **columns):
        """Return the evaluation's id. A string stands for a behavior of the sample trainer."""
        params = {"behavior": params} if isinstance(params, str) else params
        codes = SearchSpace(self.terms.search_space).encode_params([params])
        trial_ids, epochs = np.array([trial_id]), np.array([self.terms.rung_epochs[rung]])
        columns = {"trial_numbers": 0, "is_confirmation": False, "is_retry": False} | columns
        columns = {name: np.array([value]) for name, value in columns.items()}
        batch = TrainingBatch(self.terms, trial_ids * 8 + rung, trial_ids, codes, epochs, **columns)
        self.results.pop(trial_id * 8 + rung, None)
        self.backend.start_trainings(batch)
        return trial_id * 8 + rung

    def end_study(
        self, params="succeed", trial_id=0, trial_number=0, confirmation_numbers=(), **fields
    ):
        params = {"behavior": params} if isinstance(params, str) else params
        (codes,) = SearchSpace(self.terms.search_space).encode_params([params])
        numbers = np.array(confirmation_numbers, np.int64)
        end = StudyEnd(0, trial_number, codes, trial_id, confirmation_numbers=numbers)
        self.advance_log()
        self.backend.models.record_end(self.terms, replace(end, **fields))

    async def wait_until_reconciled(self):
        await wait_until(lambda: not self.backend.models.is_busy())

    async def wait_for_checks(self):
        await wait_until(lambda: not self.health._record.failures)

    async def train_trial(self, *arguments, waits_for_model=True, **keywords):
        """With `waits_for_model`, return only once each confirmation is kept or has an alarm."""
        evaluation_id = self.start_trial(*arguments, **keywords)
        await wait_until(lambda: evaluation_id in self.results)
        if waits_for_model:
            unkept = self.backend.models.unkept_confirmations
            await wait_until(lambda: not unkept or "cannot keep the model" in str(self.alarms))
        return self.results[evaluation_id]
