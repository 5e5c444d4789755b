"""Print the accuracy of model files on images that no hospital holds."""

import sys

import numpy as np
from app.joint_digits.network import run_network
from safetensors.numpy import load_file

records = np.load("held_out.npz")
for path in sys.argv[1:]:
    probabilities, _ = run_network(load_file(path), records["images"])
    accuracy = np.mean(probabilities.argmax(axis=1) == records["labels"])
    print(f"held-out accuracy of {path}: {accuracy:.3f}")
