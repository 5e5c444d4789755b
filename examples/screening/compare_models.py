"""Compare the exported models with the study's baseline, on images that no hospital holds.

Only a demonstration can do this: it reads every hospital's model and training images.
"""

import contextlib
import tempfile
import tomllib
from pathlib import Path

import numpy as np
import screening_trainer
from sklearn.metrics import roc_auc_score


def compute_held_out_auc(checkpoint_directory: Path) -> float:
    held_out = np.load("hospitals/held_out.npz")
    weights = np.load(checkpoint_directory / "weights.npz")
    probabilities, _ = screening_trainer.run_network(weights, held_out["images"])
    return float(roc_auc_score(held_out["labels"], probabilities))


def main() -> None:
    study = tomllib.loads(Path("study.toml").read_text())
    screening_trainer.EPOCH_SECONDS = 0
    winner_scores, baseline_scores = [], []
    for seed, path in enumerate(sorted(Path("hospitals").glob("*/records.npz"))):
        winner_scores.append(compute_held_out_auc(path.parent / "model/checkpoint"))
        with tempfile.TemporaryDirectory() as directory:
            with contextlib.chdir(path.parent):
                epochs = study["rung_epochs"][-1]
                screening_trainer.train(study["baseline"], epochs, 0, Path(directory), seed)
            baseline_scores.append(compute_held_out_auc(Path(directory)))
    for label, scores in (("winner", winner_scores), ("baseline", baseline_scores)):
        print(
            f"held-out AUC of the {label}, mean of {len(scores)} hospitals: {np.mean(scores):.3f}"
        )


if __name__ == "__main__":
    main()
