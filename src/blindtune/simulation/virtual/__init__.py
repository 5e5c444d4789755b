"""Former import paths of `tests.deterministic`, until every test has moved."""

import importlib
import sys

for _name in ("cluster", "disks", "network", "replica", "scenario", "seeds", "site", "verdict"):
    sys.modules[f"{__name__}.{_name}"] = importlib.import_module(f"tests.deterministic.{_name}")
sys.modules[f"{__name__}.event_loop"] = importlib.import_module("blindtune.simulation.virtual_loop")
_verdict = vars(sys.modules[f"{__name__}.verdict"])
_verdict["run_and_judge"] = _verdict["verify_campaign"]
