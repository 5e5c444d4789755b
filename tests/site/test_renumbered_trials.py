"""A checkpoint follows its trial across roster versions, and passes to no other study."""

import numpy as np
import pytest

from blindtune.protocol.messages import NO_BYTES, NO_IDS, LogPosition, Update
from blindtune.protocol.trial_table import convert_trial_ids
from blindtune.schema.study import MAX_RUNG_COUNT
from blindtune.site.core.update_rules import find_continued_trials
from blindtune.site.ledger.entries import UpdateReceived
from blindtune.site.ledger.state import LedgerState
from blindtune.site.training.checkpoints import CheckpointStore
from tests.site.builders import create_terms

STABLE_ID = convert_trial_ids(5, 1)


def create_update(roster_version, terms):
    trial_id = convert_trial_ids(STABLE_ID, roster_version)
    position, ids = LogPosition(1, bytes(32), roster_version), np.array([trial_id * MAX_RUNG_COUNT])
    trials = ids, np.array([0]), np.zeros(len(terms.search_space))
    return Update(
        position, trial_id + 1, [terms], NO_IDS, NO_BYTES, *trials, [], trial_numbers=np.array([5])
    )


@pytest.mark.parametrize(("dataset", "expected_ids"), [("default", [STABLE_ID]), ("other", [])])
def test_a_trial_continues_only_under_the_same_terms(dataset, expected_ids):
    ledger = LedgerState()
    ledger.apply_entry(UpdateReceived(create_update(1, create_terms())))
    update = create_update(3, create_terms(dataset=dataset))
    assert find_continued_trials(update, ledger).tolist() == expected_ids


def test_a_checkpoint_that_is_named_with_its_roster_version_is_kept(tmp_path):
    (tmp_path / "checkpoints" / str(convert_trial_ids(STABLE_ID, 2)) / "key-3").mkdir(parents=True)
    store = CheckpointStore(tmp_path)
    assert store.trial_ids == {STABLE_ID}
    assert (store.register_trial(STABLE_ID) / "key-3").is_dir()
