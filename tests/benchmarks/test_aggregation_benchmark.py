ARGUMENTS = ("steps", "--site-count=30", "--evaluation-count=10", "--repeat-count=1")
RUN_WITH_WRONG_TOTALS = """
import runpy
from blindtune.protocol.mask_removal import MaskRemoval

compute_totals = MaskRemoval.compute_totals
MaskRemoval.compute_totals = lambda self: compute_totals(self) + 1
runpy.run_module("benchmarks.aggregation", run_name="__main__")
"""


def test_measured_round_accepts_only_exact_totals(run_python):
    exact = run_python("-m", "benchmarks.aggregation", *ARGUMENTS)
    assert exact.returncode == 0, exact.stderr
    assert 20 <= int(exact.stdout.partition(" survivors")[0]) <= 28
    assert "Arrays are not equal" in run_python("-c", RUN_WITH_WRONG_TOTALS, *ARGUMENTS).stderr
