"""Print the accuracy of model files on images that no hospital holds."""

import sys

import numpy as np
from app.joint_digits.network import run_network
from safetensors.numpy import load_file

records = np.load("held_out.npz")
for path in sys.argv[1:]:
    probabilities, _ = run_network(load_file(path), records["images"])
    print(f"held-out accuracy of {path}: {(probabilities.argmax(1) == records['labels']).mean():.3f}")
