"""The seeds of the test suite that fail for an open bug. docs/known-issues.md describes each."""

FAILURE_CAUSES: dict[int, str] = {}
