"""What a site's ledger proves about the campaign."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from blindtune.audit.chain import is_in_log, list_witnessed_prefixes
from blindtune.protocol.messages import LogPosition, Update
from blindtune.schema.study import Outcome
from blindtune.site.ledger import entries
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.ledger.state import LedgerState


@dataclass
class SiteEvidence:
    """The fold of all ledger entries, without the checkpoint.

    Attributes:
        rho_history: `LedgerState.rho_units` after each charge.
        updates: The position and the hash prefixes of each update.
        costs: The rho that the site charged, by evaluation id, also where it later freed it.
        exposures: The exposure charges, by evaluation id.
        outcomes: The decisions that the site was sent, by evaluation id.
        discarded_count: Updates from a history that a restore from a backup replaced.
    """

    state: LedgerState = field(default_factory=LedgerState)
    rho_history: list[dict[str, int]] = field(default_factory=list)
    updates: list[tuple[LogPosition, bytes]] = field(default_factory=list)
    costs: dict[int, float] = field(default_factory=dict)
    exposures: dict[int, float] = field(default_factory=dict)
    outcomes: dict[int, int] = field(default_factory=dict)
    plans: dict[int, entries.PlanAccepted] = field(default_factory=dict)
    survivors: dict[int, bytes] = field(default_factory=dict)
    discarded_count: int = 0

    def list_witnessed_prefixes(self) -> list[tuple[int, bytes]]:
        return [pair for update in self.updates for pair in list_witnessed_prefixes(*update)]


def collect_evidence(file: LedgerFile, hashes: Sequence[bytes]) -> SiteEvidence:
    """Read the ledger. `hashes` are the log's, by index."""
    evidence = SiteEvidence()
    unmatched_updates: list[Update] = []
    for entry in map(entries.decode_entry, file.read_entries()):
        evidence.state.apply_entry(entry)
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
            case entries.EvaluationsCharged() | entries.ChargesRestored():
                costs = zip(entry.evaluation_ids.tolist(), entry.costs.tolist(), strict=True)
                evidence.costs.update(costs)
                evidence.rho_history.append(dict(evidence.state.rho_units))
            case (entries.ExposureCharged() as charged) | entries.ExposureRestored(charged):
                trials = evidence.state.trials
                rows = trials.find_open_rows(charged.evaluation_ids)
                ids, charges = trials.evaluation_ids[rows], trials.exposure[rows]
                evidence.exposures.update(zip(ids.tolist(), charges.tolist(), strict=True))
            case entries.PlanAccepted():
                evidence.plans[entry.round_id] = entry
            case entries.RoundConfirmed():
                evidence.survivors[entry.round_id] = entry.survivors
    for update in unmatched_updates:
        _add_update(evidence, update)
    return evidence


def _add_update(evidence: SiteEvidence, update: Update) -> None:
    evidence.updates.append((update.position, update.hash_prefixes))
    is_known = update.outcomes != Outcome.NOT_STARTED.value
    ids, outcomes = update.closed_ids[is_known], update.outcomes[is_known]
    evidence.outcomes.update(zip(ids.tolist(), outcomes.tolist(), strict=True))
