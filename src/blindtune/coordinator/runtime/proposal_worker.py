"""Answers proposal requests. It keeps each study's trials and surrogate between requests."""

import contextlib
from collections.abc import Iterator

from blindtune.coordinator.effects import ProposalRequest, ProposalResult, SearchSetup
from blindtune.coordinator.state.tables import StudyTrials
from blindtune.search.advice import Advice
from blindtune.search.search import Search


class _StudySearch:
    def __init__(self, setup: SearchSetup) -> None:
        self.search = Search(setup.spec, setup.sources)
        self.spec = setup.spec
        self.log_index = 0

    def apply_setup(self, setup: SearchSetup, request: ProposalRequest) -> None:
        """Keep the fitted models. The search discards them if the new trials contradict them."""
        self._population = setup.population
        if 0 < request.base_log_index <= self.log_index <= request.log_index:
            self.log_index = request.base_log_index  # The request has all rows that changed since.
        else:
            self._trials, self.log_index = StudyTrials(setup.spec), 0

    def answer_request(self, request: ProposalRequest) -> Advice:
        trials, numbers = self._trials, request.changed_numbers
        for name in ("cohorts", "failure_bitmaps"):
            trials.widen_column(name, request.changed_rows[name].shape[-1])
        trials.append_rows(int((numbers >= len(trials)).sum()))
        for name, rows in request.changed_rows.items():
            trials[name][numbers] = rows
        self.log_index = request.log_index
        results = trials.get_results(self._population, request.site_reports)
        return self.search.compute_advice(results, request.limits)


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
            search.apply_setup(request.setup, request)
        if search is None or search.log_index != request.base_log_index:
            return ProposalResult(request.study_index, None)
        with self._discard_on_error(request.study_index):
            return ProposalResult(request.study_index, search.answer_request(request))

    def run_deferred_step(self) -> bool:
        """Refit the study with the oldest request. Return False if no study had work pending."""
        for index, study in sorted(self._searches.items(), key=lambda item: item[1].log_index):
            with self._discard_on_error(index):
                if study.search.run_deferred_step():
                    return True
        return False

    @contextlib.contextmanager
    def _discard_on_error(self, study_index: int) -> Iterator[None]:
        """An exception can leave a search half updated."""
        try:
            yield
        except Exception:
            del self._searches[study_index]
            raise
