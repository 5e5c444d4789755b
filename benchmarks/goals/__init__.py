"""Constraints and two objectives, against Optuna at equal epochs and noise."""
