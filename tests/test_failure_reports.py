import subprocess
import sys
from pathlib import Path

FAILING_TEST = """
import asyncio, gc, pytest

def create_unreachable_failed_future():
    loop = asyncio.new_event_loop()
    cycle = [loop.create_future()]
    cycle.append(cycle)
    try:
        {}["key"] + 1
    except KeyError as error:
        cycle[0].set_exception(error)
    loop.close()

@pytest.mark.xfail(strict=True)
def test_fails():
    gc.collect()
    create_unreachable_failed_future()
    assert False
"""
# Parsing this many statements starts a garbage collection.
PADDING = "values = [1, 2, 3]\n" * 2000


def test_a_finalizer_does_not_crash_the_report_of_a_failure(tmp_path):
    (tmp_path / "test_failing.py").write_text(FAILING_TEST + PADDING)
    (tmp_path / "conftest.py").write_text(Path(__file__).with_name("conftest.py").read_text())
    result = subprocess.run(
        [sys.executable, "-m", "pytest"], cwd=tmp_path, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout
    assert "1 xfailed" in result.stdout
