import os
import subprocess
import sys

import pytest

# The file size limit stands for a full disk.
LAUNCHER = """
import resource
from blindtune.cli.connection import print_json
from blindtune.cli.main import app, main
app.command("print")(lambda: print_json("a" * 2000))
resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
main()
"""


@pytest.mark.parametrize("unbuffered", ["", "1"])
def test_a_truncated_standard_output_is_an_error(tmp_path, unbuffered):
    with (tmp_path / "output").open("wb") as file:
        result = subprocess.run(
            [sys.executable, "-B", "-c", LAUNCHER, "print"],
            stdout=file,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | {"PYTHONUNBUFFERED": unbuffered},
        )
    assert result.returncode == 2
    assert result.stderr.startswith("error: ") and result.stderr.count("\n") == 1
