import weakref

import numpy as np

from blindtune.coordinator.effects import ProposalRequest
from blindtune.coordinator.runtime import proposal_worker
from blindtune.schema.study import StudySpec
from blindtune.search.proposer import create_proposer
from blindtune.search.results import StudyResults

SPEC = StudySpec(name="a", trainer="b", search_space={"x": {"type": "float", "low": 0, "high": 1}})
NO_CODES, NO_MEANS = np.zeros((0, 1)), np.zeros((0, len(SPEC.rung_epochs)))
RESULTS = StudyResults(NO_CODES, NO_MEANS, NO_MEANS, NO_MEANS.astype(np.uint8))


def test_a_proposer_lives_until_its_study_ends(monkeypatch):
    references = []

    def create_tracked_proposer(*arguments):
        proposer = create_proposer(*arguments)
        references.append(weakref.ref(proposer))
        return proposer

    monkeypatch.setattr(proposal_worker, "create_proposer", create_tracked_proposer)
    worker = proposal_worker.ProposalWorker()
    for study_index, unfinished in [(0, {0, 1}), (1, {0, 1}), (0, {0, 1}), (1, {1})]:
        request = ProposalRequest(
            study_index, SPEC, RESULTS, 3, NO_CODES, None, frozenset(unfinished)
        )
        assert worker.answer_request(request).codes.shape == (3, 1)
    assert [reference() is not None for reference in references] == [False, True]
