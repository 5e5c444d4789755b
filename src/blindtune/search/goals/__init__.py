"""Constraints and a second objective: their models, the search for them, and their result."""
