import re


def test_generated_campaign_passes_the_audit(run_python):
    arguments = ("--site-count=48", "--release-count=1200", "--repeat-count=1")
    process = run_python("-m", "benchmarks.audit", *arguments)
    assert process.returncode == 0, process.stderr
    assert re.search(r"releases +1200,", process.stdout)
    assert re.search(r"records +(\d+), witnessed by the ledger up to \1\n", process.stdout)
