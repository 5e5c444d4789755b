import gc
import os
import sys

import hypothesis
import pytest

from blindtune.cli.main import main

# The tests already occupy every core. Idle BLAS threads spin, and slow the other workers down.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
# Hypothesis would otherwise fail an example that a busy machine runs slowly.
hypothesis.settings.register_profile(
    "untimed", deadline=None, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("untimed")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """Suspend garbage collection while pytest parses a failed test's source.

    `ast.parse` is not reentrant in Python 3.11.7 (python/cpython#106905), and the finalizer of an
    asyncio future with an unretrieved exception calls it to format a traceback.
    """
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return (yield)
    finally:
        if was_enabled:
            gc.enable()


@pytest.fixture
def run_cli(monkeypatch, capsys, tmp_path):
    """Run `blindtune` in `tmp_path`. Return its stdout, or its stderr for exit code 2."""
    monkeypatch.chdir(tmp_path)
    # Its settings would outlast the command in this process.
    monkeypatch.setattr("blindtune.cli.main._configure_process", lambda command: None)

    def run_command(*arguments, expected_exit_code=0):
        monkeypatch.setattr(sys, "argv", ["blindtune", *map(str, arguments)])
        with pytest.raises(SystemExit) as exit_information:
            main()
        captured = capsys.readouterr()
        assert exit_information.value.code == expected_exit_code, captured.out + captured.err
        return captured.err if expected_exit_code == 2 else captured.out

    return run_command
