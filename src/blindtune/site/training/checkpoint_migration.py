"""Gives a manifest to each checkpoint of 0.3.0 or earlier that the ledger shows to be whole.

Those releases named a checkpoint `<configuration key>-<epochs>`. They also left such a name after a
divergence, and after an interrupted commit, which stored no score.
"""

import contextlib
import math
import re
from pathlib import Path

import numpy as np

from blindtune.protocol.messages import StudyTerms
from blindtune.protocol.trial_table import get_rungs, get_stable_trial_ids, get_trial_ids
from blindtune.schema.space import SearchSpace
from blindtune.site.ledger.entries import ScoresStored, decode_entry
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.ledger.state import LedgerState
from blindtune.site.policy import SitePolicy
from blindtune.site.training.checkpoints import CheckpointStore, TrialCheckpoint, read_manifest
from blindtune.site.training.training import Training, create_training

_FORMAT_3_NAME = re.compile(r"[0-9a-f]{16}-[0-9]+")


def migrate_checkpoints(
    store: CheckpointStore, policy: SitePolicy, ledger: LedgerState, ledger_path: Path
) -> None:
    """Delete the doubtful checkpoints of open trials, which then train from epoch 0."""
    paths_by_row = {}
    for row, trial_id in enumerate(get_stable_trial_ids(ledger.trials.evaluation_ids).tolist()):
        if trial_id in store.trial_ids:
            directory = store.register_trial(trial_id)
            paths = [path for path in directory.glob("*") if _FORMAT_3_NAME.fullmatch(path.name)]
            if paths and not read_manifest(directory):
                paths_by_row[row] = paths
    scores = _read_scores(ledger, ledger_path) if paths_by_row else {}
    for row, (path, *other_paths) in paths_by_row.items():
        with contextlib.suppress(OSError):  # An unreadable checkpoint is doubtful too.
            training = _verify_checkpoint(path, policy, ledger, row, scores)
            # 0.2.0 derived another seed from an id that has since been renamed.
            if training and not other_paths and training.trial_id not in store.renamed_ids:
                TrialCheckpoint(path.parent, training, policy).adopt_directory(path.name)
                continue
        for doubtful_path in (path, *other_paths):
            store.delete_directory(doubtful_path)


def _read_scores(ledger: LedgerState, ledger_path: Path) -> dict[int, float]:
    """Return the latest score of each rung of the open trials, by evaluation id."""
    scores: dict[int, float] = {}
    open_ids = get_trial_ids(ledger.trials.evaluation_ids)
    with LedgerFile(ledger_path) as file:
        for entry in map(decode_entry, file.read_entries()):
            if isinstance(entry, ScoresStored):
                is_open = np.isin(get_trial_ids(entry.evaluation_ids), open_ids)
                ids, values = entry.evaluation_ids[is_open], entry.scores[is_open]
                scores.update(zip(ids.tolist(), values.tolist(), strict=True))
    return scores


def _verify_checkpoint(
    path: Path, policy: SitePolicy, ledger: LedgerState, row: int, scores: dict[int, float]
) -> Training | None:
    """Return the training that wrote `path`, if every rung up to it ended without a divergence."""
    trials, (key, epochs) = ledger.trials, path.name.split("-")
    terms, ids = ledger.catalog.terms[trials.study_indices[row]], trials.evaluation_ids[[row]]
    if int(epochs) not in terms.rung_epochs or trials.is_confirmation[row]:
        return None
    if policy.find_violation(terms) or not any(path.iterdir()):
        return None
    first_id = int((ids - get_rungs(ids))[0])
    for rung in range(terms.rung_epochs.index(int(epochs)) + 1):
        if not _excludes_divergence(terms, scores.get(first_id + rung, math.nan)):
            return None
    space = SearchSpace(terms.search_space)
    (params,) = space.decode_params(trials.get_codes(np.array([row]))[:, : len(space.names)])
    number, trial_id = int(trials.trial_number[row]), int(get_stable_trial_ids(ids)[0])
    training = create_training(terms, params, int(epochs), number, False, trial_id)
    return training if training.configuration_key == key else None


def _excludes_divergence(terms: StudyTerms, score: float) -> bool:
    """Mostly NaN predictions score in the worse half of a metric's range, also with padding."""
    limit = sum(terms.score_range) / 2 if terms.metric else terms.score_range[not terms.maximize]
    return score > limit if terms.maximize else score < limit
