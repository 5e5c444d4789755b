"""What a site's ledger proves about the campaign."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from blindtune.audit.chain import is_in_log, list_witnessed_prefixes
from blindtune.protocol.messages import LogPosition, Update
from blindtune.protocol.plan import StudyCatalog
from blindtune.protocol.trial_table import TrialTable, get_rungs
from blindtune.schema.arrays import IntArray
from blindtune.schema.study import Outcome
from blindtune.site.ledger import entries
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.ledger.state import LedgerState


class Balance(NamedTuple):
    """The ledger's sums, by dataset, after the site accepted a charge to `dataset`."""

    log_index: int
    dataset: str
    units: dict[str, int]


class EvaluationName(NamedTuple):
    """Identifies an evaluation across roster versions and restores."""

    study: str
    trial_number: int
    rung: int


def list_evaluation_names(
    trials: TrialTable, rows: IntArray, catalog: StudyCatalog
) -> list[EvaluationName]:
    studies = (catalog.terms[index].name for index in trials.study_indices[rows].tolist())
    numbers, rungs = trials.trial_number[rows], get_rungs(trials.evaluation_ids[rows])
    return list(map(EvaluationName, studies, numbers.tolist(), rungs.tolist()))


@dataclass
class SiteEvidence:
    """The fold of all ledger entries, without the checkpoint.

    Attributes:
        rho_history: The charges that followed a record of this log, as does `exposure_history`.
        updates: The position and the hash prefixes of each update.
        costs: The rho that the site charged, by evaluation id, also where it later freed it.
        exposures: The exposure charges, by evaluation id.
        outcomes: The decisions that the site was sent, by evaluation id.
        locked_versions: The first roster version under which the site saw each commit or release.
        discarded_count: Updates from a history that a restore from a backup replaced.
    """

    state: LedgerState = field(default_factory=LedgerState)
    rho_history: list[Balance] = field(default_factory=list)
    exposure_history: list[Balance] = field(default_factory=list)
    updates: list[tuple[LogPosition, bytes]] = field(default_factory=list)
    costs: dict[int, float] = field(default_factory=dict)
    exposures: dict[int, float] = field(default_factory=dict)
    outcomes: dict[int, int] = field(default_factory=dict)
    plans: dict[int, entries.PlanAccepted] = field(default_factory=dict)
    confirmations: dict[int, entries.RoundConfirmed] = field(default_factory=dict)
    locked_versions: dict[EvaluationName, int] = field(default_factory=dict)
    discarded_count: int = 0

    def list_witnessed_prefixes(self) -> list[tuple[int, bytes]]:
        return [pair for update in self.updates for pair in list_witnessed_prefixes(*update)]


def collect_evidence(file: LedgerFile, hashes: Sequence[bytes]) -> SiteEvidence:
    """Read the ledger. `hashes` are the log's, by index."""
    evidence = SiteEvidence()
    unmatched_updates: list[Update] = []
    for entry in map(entries.decode_entry, file.read_entries()):
        _record_locks(evidence, entry)
        _apply_entry(evidence, entry, hashes)
        match entry:
            case entries.UpdateReceived(update=update) if is_in_log(update.position, hashes):
                # The site accepts another history only together with a new roster version.
                version = update.position.roster_version
                if unmatched_updates and unmatched_updates[-1].position.roster_version < version:
                    evidence.discarded_count += len(unmatched_updates)
                    unmatched_updates.clear()
                for accepted in (*unmatched_updates, update):
                    _add_update(evidence, accepted)
                unmatched_updates.clear()
            case entries.UpdateReceived():
                unmatched_updates.append(entry.update)
            case (
                entries.EvaluationsCharged()
                | entries.ChargesRestored()
                | entries.AccountsRestored()
            ):
                costs = zip(entry.evaluation_ids.tolist(), entry.costs.tolist(), strict=True)
                evidence.costs.update(costs)
            case (entries.ExposureCharged() as charged) | entries.ExposureRestored(charged):
                trials = evidence.state.trials
                rows = trials.find_open_rows(charged.evaluation_ids)
                ids, charges = trials.evaluation_ids[rows], trials.exposure[rows]
                evidence.exposures.update(zip(ids.tolist(), charges.tolist(), strict=True))
            case entries.PlanAccepted():
                evidence.plans[entry.round_id] = entry
            case entries.RoundConfirmed():
                evidence.confirmations[entry.round_id] = entry
    for update in unmatched_updates:
        _add_update(evidence, update)
    return evidence


def _record_locks(evidence: SiteEvidence, entry: entries.LedgerEntry) -> None:
    match entry:
        case entries.RoundConfirmed() | entries.ChargesRestored():
            ids = entry.locked_ids
        case entries.UpdateReceived(update=update):
            is_completed = update.outcomes == Outcome.COMPLETED.value
            ids = np.append(update.waiting_ids, update.closed_ids[is_completed])
        case _:
            return
    state = evidence.state
    for name in list_evaluation_names(
        state.trials, state.trials.find_open_rows(ids), state.catalog
    ):
        evidence.locked_versions.setdefault(name, state.position.roster_version)


def _apply_entry(
    evidence: SiteEvidence, entry: entries.LedgerEntry, hashes: Sequence[bytes]
) -> None:
    state = evidence.state
    if not isinstance(entry, entries.EvaluationsCharged | entries.ExposureCharged):
        state.apply_entry(entry)
        return
    earlier_rho, earlier_exposure = Counter(state.rho_units), Counter(state.exposure_units)
    state.apply_entry(entry)
    if is_in_log(state.position, hashes):
        for history, units, earlier in (
            (evidence.rho_history, state.rho_units, earlier_rho),
            (evidence.exposure_history, state.exposure_units, earlier_exposure),
        ):
            history += (
                Balance(state.position.index, name, dict(units)) for name in units - earlier
            )


def _add_update(evidence: SiteEvidence, update: Update) -> None:
    evidence.updates.append((update.position, update.hash_prefixes))
    is_known = update.outcomes != Outcome.NOT_STARTED.value
    ids, outcomes = update.closed_ids[is_known], update.outcomes[is_known]
    evidence.outcomes.update(zip(ids.tolist(), outcomes.tolist(), strict=True))
