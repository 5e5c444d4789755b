"""Silent dropouts. Each draw is a hash of (seed, site, id), so a restart does not change it."""

from collections.abc import Iterable

import numpy as np

from blindtune.protocol import messages
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray

# `SealedShares` stands for two steps, and silence from either one drops it.
_ROUND_STEPS = {
    messages.Submit: 0,
    messages.Abstain: 0,
    messages.Confirm: 1,
    messages.Reveal: 2,
    messages.SealedShares: 2,
}
ROUND_STEP_COUNT = 3


def hash_to_uniform(key: np.uint64, values: IntArray) -> FloatArray:
    """Return one number in [0, 1) per value, with SplitMix64 (Steele et al., 2014)."""
    state = values.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + key
    state = (state ^ (state >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> 27)) * np.uint64(0x94D049BB133111EB)
    uniforms: FloatArray = ((state ^ (state >> 31)) >> 11).astype(np.float64) * 2.0**-53
    return uniforms


class DropoutFilter:
    """Decides which evaluations one site never reports, and where in a round it goes silent."""

    def __init__(self, seed: int, site_index: int) -> None:
        keys = np.random.SeedSequence([seed, site_index]).generate_state(2, np.uint64)
        self._evaluation_key, self._round_key = keys
        self._first_silent_steps: dict[int, int] = {}

    def select_silent_evaluations(self, evaluation_ids: IntArray, probability: float) -> BoolArray:
        return hash_to_uniform(self._evaluation_key, evaluation_ids) < probability

    def is_message_dropped(self, message: messages.SiteMessage, probability: float) -> bool:
        """Return whether the site is silent at this step. A round's first call draws the step."""
        if not isinstance(
            message,
            messages.Submit
            | messages.Abstain
            | messages.SealedShares
            | messages.Confirm
            | messages.Reveal,
        ):
            return False
        if message.round_id not in self._first_silent_steps:
            draw = hash_to_uniform(self._round_key, np.array([message.round_id]))[0]
            self._first_silent_steps[message.round_id] = (
                int(ROUND_STEP_COUNT * draw / probability)
                if draw < probability
                else ROUND_STEP_COUNT
            )
        return _ROUND_STEPS[type(message)] >= self._first_silent_steps[message.round_id]

    def end_rounds(self, round_ids: Iterable[int]) -> None:
        for round_id in round_ids:
            self._first_silent_steps.pop(round_id, None)
