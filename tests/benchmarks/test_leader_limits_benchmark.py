import re


def test_the_requested_evaluations_are_open_at_once_and_released(run_python):
    arguments = ("--site-count=24", "--open-count=200", "--study-count=4", "--seconds=60")
    process = run_python("-m", "benchmarks.leader_limits", *arguments, "--epoch-seconds=10")
    assert process.returncode == 0, process.stderr
    assert int(process.stdout.split()[0]) > 0
    assert int(re.search(r"'open evaluations': (\d+)", process.stdout)[1]) >= 180
