"""Flips bits inside one site's round computations.

As a script it runs the CLI with such a fault: `bit_flips.py FAULT SITE_INDEX BIT ARGUMENTS...`.
"""

import random
import runpy
import sys

import numpy as np
import pytest

from blindtune.crypto import checksums
from blindtune.protocol import site_round
from blindtune.protocol.site_round import SiteRound
from blindtune.site.core import rounds
from blindtune.site.core.rounds import SiteRounds


class BitFlips:
    """Each method installs one persistent fault, which hits a random element in every round."""

    def __init__(self, monkeypatch, site_index, bit):
        self._monkeypatch, self._site_index, self._bit = monkeypatch, site_index, bit
        self._rng = random.Random(bit)

    def _flip_bit(self, array, index=None):
        index = self._rng.randrange(len(array)) if index is None else index
        words = array.view(f"u{array.itemsize}")
        words[index] ^= words.dtype.type(1 << self._bit % (8 * array.itemsize))
        return array

    def _wrap_method(self, owner, name, wrapper):
        """Call `wrapper(patch, method, state, *arguments)` at the faulty site only."""
        method = getattr(owner, name)

        def call_method(state, *arguments):
            if state._site_index != self._site_index:
                return method(state, *arguments)
            with pytest.MonkeyPatch.context() as patch:
                return wrapper(patch, method, state, *arguments)

        self._monkeypatch.setattr(owner, name, call_method)

    def corrupt_scores(self):
        """The fault precedes the checksum, so only the range can show it."""

        def compute_contribution(patch, method, state, *arguments):
            encode = rounds.encode_scores
            patch.setattr(rounds, "encode_scores", lambda *args: encode(*args) ^ 1 << self._bit)
            return method(state, *arguments)

        self._wrap_method(SiteRounds, "_compute_contribution", compute_contribution)

    def corrupt_values(self):
        def submit_values(_, method, state, vector, key):
            method(state, self._flip_bit(vector), key)

        self._wrap_method(SiteRound, "submit_values", submit_values)

    def corrupt_all_masked_values(self):
        def submit_values(_, method, state, *arguments):
            method(state, *arguments)
            self._flip_bit(state.submission.masked_values, slice(None))

        self._wrap_method(SiteRound, "submit_values", submit_values)

    def corrupt_masks(self, select_seeds=None):
        """The fault precedes the masks' syndromes. By default it hits one random pair mask."""

        def submit_values(patch, method, state, *arguments):
            peers = set(np.flatnonzero(state.cohorts.participants).tolist()) - {self._site_index}
            seeds = [state._pair_seeds[peer] for peer in sorted(peers)]
            wrong_seeds = select_seeds(state) if select_seeds else [self._rng.choice(seeds)]
            generate_masks = checksums.generate_masks

            def generate_wrong_masks(seeds, *arguments):
                for seed in seeds:
                    (masks,) = generate_masks([seed], *arguments)
                    if seed in wrong_seeds:
                        self._flip_bit(masks[0])
                    yield masks

            patch.setattr(checksums, "generate_masks", generate_wrong_masks)
            method(state, *arguments)

        self._wrap_method(SiteRound, "submit_values", submit_values)

    def corrupt_self_mask(self):
        def submit_values(patch, method, state, *arguments):
            sum_masks = site_round.sum_self_masks
            patch.setattr(
                site_round, "sum_self_masks", lambda *args: self._flip_bit(sum_masks(*args))
            )
            method(state, *arguments)

        self._wrap_method(SiteRound, "submit_values", submit_values)

    def corrupt_dealt_shares(self):
        def create_escrow(patch, method, state, *arguments):
            complete_shares = site_round.complete_shares
            patch.setattr(
                site_round,
                "complete_shares",
                lambda *args: self._flip_bit(complete_shares(*args), slice(None)),
            )
            return method(state, *arguments)

        self._wrap_method(SiteRound, "_create_escrow", create_escrow)

    def corrupt_held_shares(self):
        def select_shares(_, method, state, *arguments):
            base_shares, layer_shares = method(state, *arguments)
            shares = np.frombuffer(base_shares, "<u2").reshape(-1, 8).copy()
            return self._flip_bit(shares).tobytes(), layer_shares

        self._wrap_method(SiteRound, "_select_shares", select_shares)


if __name__ == "__main__":
    fault, index, bit, *sys.argv[1:] = sys.argv[1:]
    getattr(BitFlips(pytest.MonkeyPatch(), int(index), int(bit)), f"corrupt_{fault}")()
    runpy.run_module("blindtune", run_name="__main__")
