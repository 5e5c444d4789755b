"""Answers proposal requests. It keeps each study's trials and surrogate between requests."""

from blindtune.coordinator.effects import ProposalRequest, ProposalResult, SearchSetup
from blindtune.coordinator.state.tables import StudyTrials
from blindtune.search.advice import Advice
from blindtune.search.search import Search


class _StudySearch:
    def __init__(self, setup: SearchSetup) -> None:
        self.search = Search(setup.spec, setup.sources)
        self.spec = setup.spec

    def reset_trials(self, setup: SearchSetup) -> None:
        """Keep the fitted models. The search discards them if the new trials contradict them."""
        self._population = setup.population
        self._trials = StudyTrials(setup.spec)
        self.log_index = 0

    def answer_request(self, request: ProposalRequest) -> Advice:
        trials, numbers = self._trials, request.changed_numbers
        trials.widen_column("cohorts", request.changed_rows["cohorts"].shape[-1])
        trials.append_rows(int((numbers >= len(trials)).sum()))
        for name, rows in request.changed_rows.items():
            trials[name][numbers] = rows
        self.log_index = request.log_index
        return self.search.compute_advice(trials.get_results(self._population), request.limits)


class ProposalWorker:
    """Holds the searches of the studies that are assigned to one worker."""

    def __init__(self) -> None:
        self._searches: dict[int, _StudySearch] = {}

    def answer_request(self, request: ProposalRequest) -> ProposalResult:
        """Return the search's advice. Frees the searches of studies that are no longer active."""
        for study_index in self._searches.keys() - request.active_study_indices:
            del self._searches[study_index]
        search = self._searches.get(request.study_index)
        if request.setup:
            if search is None or search.spec != request.setup.spec:
                search = self._searches[request.study_index] = _StudySearch(request.setup)
            search.reset_trials(request.setup)
        if search is None or search.log_index != request.base_log_index:
            return ProposalResult(request.study_index, None)
        return ProposalResult(request.study_index, search.answer_request(request))

    def run_deferred_step(self) -> bool:
        """Refit the study with the oldest request. Return False if no study had work pending."""
        studies = sorted(self._searches.values(), key=lambda study: study.log_index)
        return any(study.search.run_deferred_step() for study in studies)
