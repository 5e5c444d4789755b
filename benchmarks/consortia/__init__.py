"""Seeded scenarios of mid-sized consortia, for `blindtune simulation model`."""
