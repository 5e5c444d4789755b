"""The seeds of the test suite that fail for an open bug. docs/known-issues.md describes each."""

FAILURE_CAUSES = {
    10000000013: "steps of the wall clock below 1 s count as pauses, and add up",
    10000000019: "steps of the wall clock below 1 s count as pauses, and add up",
}
