"""The process behind `blindtune site run`: an agent with a policy and real trainers."""

import asyncio
import contextlib
import dataclasses
import logging
import signal
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from blindtune.concurrency import run_until_first_exit
from blindtune.crypto.keys import IdentityKey, compute_mac
from blindtune.deployment.kits import SiteKit
from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.roster import Roster
from blindtune.site.core.effects import SiteRules
from blindtune.site.core.state_machine import SiteCore
from blindtune.site.ledger.state import LedgerState
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime.agent import SiteAgent, create_site_core
from blindtune.site.runtime.connection import ConnectionSettings
from blindtune.site.training.subprocess_backend import SubprocessBackend
from blindtune.site.training.training import (
    Evaluation,
    TrainerId,
)

logger = logging.getLogger(__name__)


def create_agent_with_backend(
    kit: SiteKit, policy: SitePolicy, working_directory: Path, data_directory: Path
) -> tuple[SiteAgent, SubprocessBackend]:
    """Raises InputError if the policy does not accept the roster."""

    def handle_synchronization(core: SiteCore) -> None:
        backend.migrate_checkpoints(core.ledger)
        trial_ids = backend.get_checkpointed_trial_ids()
        backend.end_trials(trial_ids[core.select_ended_trials(trial_ids)])

    def charge_failed_attempt(evaluation: Evaluation) -> None:
        """It bypasses the report batching, during which a close would free the charge."""
        agent.core.handle_failed_attempt(
            evaluation.study_index, evaluation.evaluation_id, evaluation.is_confirmation
        )
        agent.request_effects()

    def record_failed_retry(evaluation: Evaluation) -> None:
        agent.core.handle_failed_retry(evaluation.evaluation_id)
        agent.request_effects()

    def declare_changed_code(description: str) -> None:
        agent.raise_alarm(description)
        agent.repeat_handshake("a trainer's code has changed")

    def review_work() -> None:
        backend.review_queue()
        backend.model_cache.set_needed_models(agent.core.list_needed_models())

    def is_member(terms: StudyTerms) -> bool:
        return any(
            dataset.name == terms.dataset and dataset.active_mask[kit.site_index]
            for dataset in kit.roster.datasets
        )

    def create_core(
        roster: Roster, site_index: int, key: IdentityKey, rules: SiteRules, ledger: LedgerState
    ) -> SiteCore:
        backend.migrate_checkpoints(ledger)
        rules = _omit_unchecked_trainers(rules, backend)
        return create_site_core(roster, site_index, key, rules, ledger)

    policy.check_roster(kit.roster, kit.name)
    backend = SubprocessBackend(
        policy,
        working_directory,
        data_directory,
        raise_alarm=lambda message: agent.raise_alarm(message),
        raise_private_alarm=lambda message: agent.raise_private_alarm(message),
        on_change=lambda: agent.request_effects(),
        may_start=lambda evaluation: agent.core.may_call_trainer(evaluation.evaluation_id),
        on_first_failure=charge_failed_attempt,
        on_failed_retry=record_failed_retry,
        charge_retry=lambda evaluation: agent.core.charge_retry(evaluation.evaluation_id),
        on_code_change=declare_changed_code,
        on_offer_change=lambda: agent.repeat_handshake("a trainer's check has changed its offer"),
        get_ledger=lambda: agent.ledger.state,
        is_member=is_member,
        seed_key=compute_mac(kit.identity_key.private_bytes_raw(), b"blindtune training seeds"),
    )
    rules = SiteRules(
        budget=None,
        training_slots=policy.training_slots,
        check_study=policy.find_violation,
        named_datasets=policy.describe_datasets(),
        allowed_studies=policy.allowed_studies,
        select_blocked=backend.select_blocked,
        select_deferred=backend.select_deferred,
        is_suspended=backend.is_suspended,
        find_entry=backend.find_entry,
        add_versions=backend.add_versions,
        check_model=backend.check_model,
        can_store_models=lambda: backend.model_cache.can_store_models,
    )
    agent: SiteAgent = SiteAgent(
        kit,
        data_directory,
        rules,
        backend,
        create_core=create_core,
        on_synchronized=handle_synchronization,
        on_study_end=lambda terms, end: backend.models.record_end(terms, end),
        on_effects=review_work,
        settings=ConnectionSettings(proxy_url=policy.proxy),
    )
    return agent, backend


def _omit_unchecked_trainers(rules: SiteRules, backend: SubprocessBackend) -> SiteRules:
    datasets = {}
    for dataset_name, dataset in rules.named_datasets.items():
        trainers = {
            name: metrics
            for name, metrics in (dataset.trainers or {}).items()
            if backend.is_offered(TrainerId(dataset_name, name))
        }
        datasets[dataset_name] = replace(dataset, trainers=trainers)
    return dataclasses.replace(rules, named_datasets=datasets)


async def run_until_signal(*coroutines: Coroutine[Any, Any, None]) -> bool:
    """Run until SIGINT, SIGTERM or the end of one of `coroutines`. Return True after a signal."""
    task = asyncio.create_task(run_until_first_exit(*coroutines))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(
            signal_number, lambda: task.cancelling() or task.cancel()
        )
    with contextlib.suppress(asyncio.CancelledError):
        await task
    logger.info("stopped")
    return task.cancelling() > 0
