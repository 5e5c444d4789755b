"""The seeds of the test suite that fail for an open bug. docs/known-issues.md describes each."""

FAILURE_CAUSES = {
    10000000013: "the margin of a new leader's time adds to a small step of its wall clock",
    10000000019: "small steps of the wall clock add up where no open evaluation spans them",
}
