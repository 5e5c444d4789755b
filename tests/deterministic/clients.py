"""The researchers, samplers and workers of a virtual run. They poll the leader, as over the API."""

import random
from collections.abc import Callable
from typing import Any

from blindtune.coordinator.leader import commands
from blindtune.coordinator.leader.enqueueing import EnqueueTrials
from blindtune.coordinator.leader.jobs import FinishJob, lease_job
from blindtune.coordinator.leader.quotas import SetQuota
from blindtune.coordinator.leader.requesting import FinishSearch, RequestEvaluation
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.schema.jobs import JobResult, LeaseRequest
from blindtune.schema.quotas import QuotaRequest
from blindtune.simulation.checker.evidence import FailedJob
from blindtune.simulation.virtual_loop import VirtualLoop
from tests.deterministic.faults import SendCommand
from tests.deterministic.scenario import VirtualScenario
from tests.shared_models.campaign import create_model

_POLL_SECONDS = 0.3
COMMAND_NAMES = "extend", "enqueue", "confirm", "accept", "quota"


class VirtualClients:
    """Appends to `queue`, whose commands the leaders execute.

    Attributes:
        pending_requests: The commands that wait for their time, or for their study's end.
        failed_jobs: Those that the worker has reported.
    """

    def __init__(
        self,
        scenario: VirtualScenario,
        loop: VirtualLoop,
        queue: list[commands.Command],
        get_state: Callable[[], CampaignState | None],
    ) -> None:
        self.pending_requests: list[SendCommand] = list(scenario.requests)
        self.failed_jobs: list[FailedJob] = []
        self._scenario, self._loop, self._queue, self._get_state = scenario, loop, queue, get_state
        self._rng = random.Random(f"clients {scenario.seed}")
        self._requested_params: dict[str, list[dict[str, Any]]] = {}

    def poll_leader(self) -> None:
        """Call it once. A client sends its next command when the earlier ones are confirmed."""
        self._loop.call_later(_POLL_SECONDS, self.poll_leader)
        if self._queue or (state := self._get_state()) is None:
            return
        for study in state.studies:
            if study.spec.shared_models and not study.spec.compared_models:
                self._train_job(study)
            if study.spec.sampler == "external" and not study.progress.state.is_terminal:
                self._request_evaluations(study)
        for request in list(self.pending_requests):
            study = state.studies_by_name.get(request.study)
            is_due = self._loop.get_elapsed_seconds() >= request.at_seconds
            if is_due and not (
                request.awaits_end and study and not study.progress.state.is_terminal
            ):
                self.pending_requests.remove(request)
                self._queue += [self._create_command(request.command, study)] if study else []

    def _draw_params(self) -> dict[str, Any]:
        return {"rate": round(self._rng.random(), 3), "depth": self._rng.randint(1, 4)}

    def _create_command(self, kind: str, study: Study) -> commands.Command:
        name, rng = study.spec.name, self._rng
        match kind:
            case "extend":
                epochs = study.spec.max_epochs
                count = study.spec.trial_count + rng.randint(1, 3)
                return commands.ExtendStudy(name, count, max_epochs=epochs and 2 * epochs)
            case "enqueue":
                return EnqueueTrials(name, [self._draw_params() for _ in range(rng.randint(1, 2))])
            case "confirm":
                return commands.ConfirmStudy(name, 2)
            case "accept":
                return commands.AcceptResult(name, "researcher")
        return SetQuota(QuotaRequest(budget_fraction=rng.choice((0.1, 1.0))), "operator")

    def _train_job(self, study: Study) -> None:
        if job := lease_job(study, LeaseRequest("worker"), self._loop.now).job:
            # A job that a new leader leases again has the same result.
            draw = random.Random(f"job {job.seed} {job.epochs}").random()
            has_failed = draw < self._scenario.job_failure_probability
            self.failed_jobs += [FailedJob(study.spec.name, job.params, job.epochs)] * has_failed
            model = None if has_failed else create_model(job.params, job.epochs)
            self._queue.append(FinishJob(study.spec.name, JobResult(job.index, model)))

    def _request_evaluations(self, study: Study) -> None:
        """Request every first rung, then the last rung of some, and then the confirmations."""
        spec, params = study.spec, self._requested_params.get(study.spec.name)
        if params is None:
            params = [self._draw_params() for _ in range(spec.trial_count)]
            self._queue += [
                RequestEvaluation(spec.name, item, spec.rung_epochs[0]) for item in params
            ]
            self._requested_params[spec.name] = params
        elif params and study.progress.release_count:
            self._queue += [RequestEvaluation(spec.name, item) for item in params[::2]]
            params.clear()
        elif len(study.trials) and not study.progress.open_count:
            is_finished = study.progress.is_search_finished or study.repeat_request
            self._queue += [] if is_finished else [FinishSearch(spec.name)]
