"""Runs trainers, and keeps their checkpoints."""
