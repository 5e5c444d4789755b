"""A deterministic simulation of the production cores in virtual time.

A seed determines the scenario, every delay and fault, and all keys and noise.
"""
