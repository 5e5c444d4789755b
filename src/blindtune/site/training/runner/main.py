"""The runner's script. It imports this directory as a package without changing `sys.path`."""

import importlib
import sys
import types
from pathlib import Path

if __name__ == "__main__":
    package = sys.modules["blindtune_runner"] = types.ModuleType("blindtune_runner")
    package.__path__ = [str(Path(__file__).resolve().parent)]
    # The runner's module names must not shadow the trainer's.
    sys.path[:] = [str(Path.cwd()), *(path for path in sys.path if path not in package.__path__)]
    importlib.import_module("blindtune_runner.supervisor").serve_requests(int(sys.argv.pop()))
