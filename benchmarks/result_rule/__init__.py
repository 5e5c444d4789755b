"""Measures how often a study recommends the wrong settings under random mixtures of faults."""
