"""Commit cf0e848 with offline sites, under its model of fallback releases and their offsets.

Use it as `method.py` describes, with `--methods experiments.previous_search.offline:run_cf0e848`.
"""

import numpy as np
from previous_benchmark.leakage.regret import ProtectedStudy

from benchmarks.search.production import _build_scenario
from benchmarks.search.results import Incumbent, StudyTrace
from benchmarks.search.settings import RunSettings
from blindtune.simulation.objectives import Objective
from experiments.previous_search.method import convert_settings, summarize_study


def run_cf0e848(settings: RunSettings, objective: Objective) -> StudyTrace:
    """Return a trace with only the final recommendation."""
    previous = convert_settings(settings, group_size=4)
    study = ProtectedStudy(previous, objective, "production", down_count=0)
    online_sites = _build_scenario(settings).list_online_sites()
    study._is_connected = np.isin(np.arange(settings.site_count), online_sites)
    study.run_to_completion()
    code = study.get_results().codes[study.recommendations[-1][1].trial]
    incumbent = Incumbent(study.now, study.assigned_epochs, code)
    return StudyTrace({"own": [incumbent]}, summarize_study(study))
