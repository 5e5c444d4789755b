"""Answers proposal requests. It keeps each study's surrogate between requests."""

import numpy as np

from blindtune.coordinator.effects import ProposalRequest, ProposalResult
from blindtune.search.proposer import Proposer, create_proposer


class ProposalWorker:
    """Holds the proposers of the studies that are assigned to one worker."""

    def __init__(self) -> None:
        self._proposers: dict[int, Proposer] = {}

    def answer_request(self, request: ProposalRequest) -> ProposalResult:
        """Propose and recommend. Frees the surrogates of the studies that have ended."""
        for study_index in self._proposers.keys() - request.unfinished_study_indices:
            del self._proposers[study_index]
        if request.study_index not in self._proposers:
            self._proposers[request.study_index] = create_proposer(request.spec, request.warm_start)
        proposer = self._proposers[request.study_index]
        codes = np.zeros((0, len(request.spec.search_space)))
        if request.count:
            codes = proposer.propose_trials(request.results, request.count, request.queued)
        return ProposalResult(
            request.study_index,
            codes,
            proposer.recommend_trial(request.results),
            proposer.forecast_scores(request.results),
        )
