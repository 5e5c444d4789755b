"""What one site's ledger holds for each evaluation. It does not use `LedgerState`."""

from collections.abc import Callable

import numpy as np

from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.simulation.checker.decisions import DecisionTable
from blindtune.simulation.checker.evidence import Evidence, concatenate_arrays
from blindtune.site.ledger import entries

_Pairs = list[tuple[IntArray, FloatArray]]


class LedgerSummary:
    """Each array has an evaluation's last value, or 0, per row of the `DecisionTable`.

    Attributes:
        scores: Has one row for the score, and one per tracked metric.
        exposures: The highest charge instead of the last.
        restored_rho: By dataset and account, the last sum of rho taken from the log.
        restored_indices: The log index of each of those sums.
        restored_exposure: By dataset, the last sum of exposure charges taken from the log.
    """

    def __init__(self, evidence: Evidence, decisions: DecisionTable, site_index: int) -> None:
        self.log_index = 0
        self.failed_ids: set[int] = set()
        self.restored_indices: dict[tuple[str, int], int] = {}
        self.restored_rho: dict[str, dict[int, float]] = {}
        self.restored_exposure: dict[str, float] = {}
        charges, exposures, scores, rounds = _Pairs(), _Pairs(), _Pairs(), _Pairs()
        tracked: dict[int, list[float]] = {}
        for entry in evidence.read_ledger(site_index):
            match entry:
                case entries.ScoresStored():
                    scores.append((entry.evaluation_ids, entry.scores))
                    tracked |= entry.reported_scores
                case entries.UpdateReceived():
                    self.log_index = entry.update.position.index
                case entries.EvaluationsCharged() | entries.ChargesRestored():
                    charges.append((entry.evaluation_ids, entry.costs))
                case entries.AccountsRestored():
                    charges.append((entry.evaluation_ids, entry.costs))
                    for name, amounts in entry.accounts.items():
                        self.restored_rho.setdefault(name, {}).update(amounts)
                        self.restored_indices |= {(name, key): self.log_index for key in amounts}
                case entries.TrainingsFailed():
                    self.failed_ids.update(entry.evaluation_ids.tolist())
                case entries.ExposureCharged():
                    exposures.append((entry.evaluation_ids, entry.charges))
                case entries.ExposureRestored():
                    self.restored_exposure |= entry.statement.spent
                    exposures.append((entry.statement.evaluation_ids, entry.statement.charges))
                case entries.PlanAccepted(has_submitted=True):
                    ids = entry.cohort_evaluation_ids
                    rounds.append((ids, np.full(len(ids), float(entry.round_id))))
        self.costs, own_scores, self.submitted_round_ids = (
            _scatter_values(decisions, pairs, np.put) for pairs in (charges, scores, rounds)
        )
        self.scores = np.zeros((1 + decisions.max_tracked_count, len(decisions.ids)))
        self.scores[0] = own_scores
        rows = decisions.find_rows(np.array(list(tracked), np.int64))
        for row, values in zip(rows.tolist(), tracked.values(), strict=True):
            if row >= 0:
                self.scores[1 : 1 + len(values), row] = values[: decisions.max_tracked_count]
        self.exposures = _scatter_values(decisions, exposures, np.maximum.at)


def _scatter_values(
    decisions: DecisionTable, pairs: _Pairs, store_values: Callable[..., None]
) -> FloatArray:
    values = np.zeros(len(decisions.ids) + 1)
    rows = decisions.find_rows(concatenate_arrays(pair[0] for pair in pairs))
    store_values(values, rows, concatenate_arrays(pair[1] for pair in pairs))
    return values[:-1]
