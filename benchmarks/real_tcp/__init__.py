"""Scenarios over the kernel's TCP, whose effects the link shaper hides."""
