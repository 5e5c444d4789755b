"""The seeds of the test suite that fail for an open bug. docs/known-issues.md describes each."""

FAILURE_CAUSES = {
    10000000013: "the margin of a new leader's time adds to a small step of its wall clock",
}
