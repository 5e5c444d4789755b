"""The search of commit cf0e848, under that commit's model of its closing rules, as a method.

    experiments/previous_search/extract.sh output/previous
    PYTHONPATH=output/previous uv run python -m benchmarks.search small --families network \
        --methods experiments.previous_search.method:run_cf0e848 --output-path output/search.jsonl

That model has no offline sites, and omits the offsets and the doubled noise of fallback releases.
"""

import msgspec
import numpy as np
from previous_benchmark.settings import RunSettings as PreviousSettings
from previous_benchmark.study import SimulatedStudy

from benchmarks.search.results import Incumbent, StudySummary, StudyTrace
from benchmarks.search.settings import RUNG_EPOCHS, RunSettings
from blindtune.simulation.objectives import Objective


class _TracedStudy(SimulatedStudy):
    def __init__(self, settings: PreviousSettings, objective: Objective) -> None:
        super().__init__(settings, objective)
        self.incumbents: list[Incumbent] = []
        self._recommended_trial = -1

    def _update_recommendation(self) -> None:
        super()._update_recommendation()
        if self.recommendations and self.recommendations[-1][1].trial != self._recommended_trial:
            self._recommended_trial = trial = self.recommendations[-1][1].trial
            results = self.get_results()
            epochs = np.isfinite(results.means).sum(axis=0) @ np.diff(RUNG_EPOCHS, prepend=0)
            self.incumbents.append(Incumbent(self.now, int(epochs), results.codes[trial]))


def convert_settings(settings: RunSettings, **previous_fields: int) -> PreviousSettings:
    fields = msgspec.structs.asdict(settings)
    del fields["method"], fields["offline_count"]
    return PreviousSettings(**fields, **previous_fields)


def summarize_study(study: SimulatedStudy) -> StudySummary:
    results, final = study.get_results(), study.recommendations[-1][1]
    return StudySummary(
        seconds=study.now,
        epochs=study.assigned_epochs,
        budget_share=study.aggregation.compute_budget_share((results.outcomes > 0).sum(axis=0)),
        noise_sd=float(np.nanmedian(results.noise_sds)),
        interval=(float(final.lower_bound), float(final.upper_bound)),
    )


def run_cf0e848(settings: RunSettings, objective: Objective) -> StudyTrace:
    study = _TracedStudy(convert_settings(settings), objective)
    study.run_to_completion()
    return StudyTrace({"own": study.incumbents}, summarize_study(study))
