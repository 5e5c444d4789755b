"""Decides who trains what, when an evaluation closes, and with which cohort. No I/O."""
