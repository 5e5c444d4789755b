"""Give each hospital its images, the network, its template and a policy.

The images are scikit-learn's handwritten digits with noise. Each hospital sees some digits far more
often than others. Training, validation and held-out images derive from disjoint originals.
"""

import shutil
from pathlib import Path

import numpy as np
from app.joint_digits import network
from safetensors.numpy import save_file
from sklearn.datasets import load_digits

NAMES = ("alder", "birch", "cedar", "elm", "fir", "hazel")
RECORD_COUNT = 1000
DIGITS = load_digits()
RNG = np.random.default_rng(0)


def write_records(path: Path, original_indices: np.ndarray, digit_weights: np.ndarray) -> None:
    weights = digit_weights[DIGITS.target[original_indices]]
    indices = RNG.choice(original_indices, RECORD_COUNT, p=weights / weights.sum())
    images = RNG.normal(DIGITS.data[indices] / 16 - 0.3, 0.1)
    np.savez(path, images=images, labels=DIGITS.target[indices])


def main() -> None:
    training, validation, held_out = np.array_split(RNG.permutation(len(DIGITS.target)), 3)
    for name in NAMES:
        (directory := Path("hospitals", name)).mkdir(parents=True, exist_ok=True)
        digit_weights = RNG.dirichlet(np.ones(10))
        write_records(directory / "training.npz", training, digit_weights)
        write_records(directory / "validation.npz", validation, digit_weights)
        save_file(network.create_weights(0), directory / "template.safetensors")
        for path in (network.__file__, "policy.toml"):
            shutil.copy(path, directory)
    write_records(Path("held_out.npz"), held_out, np.ones(10))


if __name__ == "__main__":
    main()
