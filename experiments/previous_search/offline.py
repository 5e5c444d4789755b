"""Commit cf0e848 with offline sites, under its model of fallback releases and their offsets.

Use it as `method.py` describes, with `--methods experiments.previous_search.offline:run_cf0e848`.
"""

import msgspec
import numpy as np
from previous_benchmark.leakage.regret import ProtectedStudy
from previous_benchmark.settings import RunSettings as PreviousSettings

from benchmarks.search.production import _build_scenario
from benchmarks.search.results import Incumbent, StudySummary, StudyTrace
from benchmarks.search.settings import RunSettings
from blindtune.simulation.objectives import Objective


def run_cf0e848(settings: RunSettings, objective: Objective) -> StudyTrace:
    """Return a trace with only the final recommendation."""
    fields = msgspec.structs.asdict(settings)
    del fields["method"], fields["offline_count"]
    previous = PreviousSettings(**fields, group_size=4)
    study = ProtectedStudy(previous, objective, "production", down_count=0)
    online_sites = _build_scenario(settings).list_online_sites()
    study._is_connected = np.isin(np.arange(settings.site_count), online_sites)
    study.run_to_completion()
    results, final = study.get_results(), study.recommendations[-1][1]
    summary = StudySummary(
        seconds=study.now,
        epochs=study.assigned_epochs,
        budget_share=study.aggregation.compute_budget_share((results.outcomes > 0).sum(axis=0)),
        noise_sd=float(np.nanmedian(results.noise_sds)),
        interval=(float(final.lower_bound), float(final.upper_bound)),
    )
    incumbent = Incumbent(study.now, study.assigned_epochs, results.codes[final.trial])
    return StudyTrace({"own": [incumbent]}, summary)
