def test_every_generated_study_is_applied(run_python):
    arguments = ("--site-count=8", "--study-count=20", "--trial-count=50")
    process = run_python("-m", "benchmarks.state_growth", *arguments)
    assert process.returncode == 0, process.stderr
    assert [line.split()[0] for line in process.stdout.splitlines()] == ["trials", "500", "1,000"]
