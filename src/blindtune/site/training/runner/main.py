"""The runner's script. It imports this directory as a package without changing `sys.path`."""

import importlib
import os
import sys
import types
from pathlib import Path

SCAN_ARGUMENT = "scan"

if __name__ == "__main__":
    package = sys.modules["blindtune_runner"] = types.ModuleType("blindtune_runner")
    package.__path__ = [str(Path(__file__).resolve().parent)]
    # The runner's module names must not shadow the trainer's.
    sys.path[:] = [path for path in sys.path if path not in package.__path__]
    if request_path := os.environ.get("BLINDTUNE_REQUEST_FILE"):
        importlib.import_module("blindtune_runner.child").run_further_rank(request_path)
    elif (argument := sys.argv.pop()) == SCAN_ARGUMENT:
        importlib.import_module("blindtune_runner.code_digest").print_snapshot()
    else:
        importlib.import_module("blindtune_runner.supervisor").serve_requests(int(argument))
