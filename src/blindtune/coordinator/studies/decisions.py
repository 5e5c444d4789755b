"""Logs the prunes of waiting trials."""

from collections.abc import Iterable

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.protocol import records
from blindtune.protocol.messages import Hello
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import Outcome


def find_waiting_ids(study: Study, numbers: IntArray) -> IntArray:
    """Return the evaluations of those of the study's trials `numbers` that wait."""
    numbers = np.unique(numbers).astype(np.int64)
    indices, rungs = np.nonzero(study.trials.outcomes[numbers] == Outcome.WAITING.value)
    return study.get_evaluation_ids(numbers[indices], rungs)


def prune_trials(outbox: Outbox, ids: IntArray, now: float) -> None:
    """Prune the trials of the waiting evaluations `ids`."""
    if len(ids):
        outcomes = np.full(len(ids), Outcome.PRUNED, np.uint8)
        outbox.log_event(records.TrialsDecided(ids, outcomes), now)


def prune_after_restore(
    state: CampaignState, outbox: Outbox, hellos: Iterable[Hello], now: float
) -> None:
    """Prune the trials of earlier roster versions if a site has seen an entry that the log lacks.

    The lost entries can have pruned those trials (P3), or released their next rungs (P1).
    """
    if any(hello.entry_hash != state.get_entry_hash(hello.log_index) for hello in hellos):
        prune_trials(outbox, state.waiting.evaluation_ids[state.waiting.is_renumbered], now)


def prune_waiting_trials(outbox: Outbox, study: Study, now: float) -> None:
    """Prune every waiting trial of the study."""
    if study.progress.waiting_count:
        prune_trials(outbox, find_waiting_ids(study, np.arange(len(study.trials))), now)
