"""Checks promises P1 to P4 against what the sites sent, received, trained and persisted.

The package shares message formats with the product, but none of its rules, bounds or accounting. An
import contract in pyproject.toml enforces that.
"""
