"""The audit hook that logs executed files outlives the modules that it uses."""

import os
import subprocess
import sys
from pathlib import Path

from blindtune.site.training.runner.startup import sitecustomize

SCRIPT = """
import io, sys

class Writer:
    def __del__(self, open=io.FileIO):
        with open("result", "w") as file:
            file.write(b"saved")

# The exit clears `sys` after all other modules that a reference keeps alive.
sys.writer, sys.kept_modules = Writer(), list(sys.modules.values())
"""


def test_the_last_finalizer_can_open_a_file(tmp_path):
    log_path = tmp_path / "log"
    log_path.touch()
    (tmp_path / "fit.py").write_text(SCRIPT)
    environment = os.environ | {
        "PYTHONPATH": str(Path(sitecustomize.__file__).parent),
        sitecustomize.LOG_VARIABLE: str(log_path),
    }

    subprocess.run([sys.executable, "fit.py"], cwd=tmp_path, env=environment, check=True)

    assert b"fit.py" in log_path.read_bytes()
    assert (tmp_path / "result").read_text() == "saved"
