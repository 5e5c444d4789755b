import subprocess
import sys

import pytest


@pytest.fixture
def run_python(pytestconfig):
    """Return a function that runs the interpreter in the repository's root directory."""

    def run_interpreter(*arguments):
        command = [sys.executable, *map(str, arguments)]
        return subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)

    return run_interpreter
