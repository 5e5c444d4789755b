"""The process behind one training slot, which forks and supervises each training.

It runs under the trainer's own interpreter (Python 3.9 or later), which need not have blindtune
installed, so this package imports only the standard library and its own modules.
"""
