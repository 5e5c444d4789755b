"""Chooses a study's confirmations and its result. docs/explanation-search.md states the rule."""
