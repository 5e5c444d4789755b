"""Time the cryptography and the noise of one round.

OMP_NUM_THREADS=1 uv run python benchmarks/site_crypto.py
"""

import math
import os
import time

import numpy as np
import opendp.prelude as dp

from blindtune.crypto import masks, shamir
from blindtune.crypto.pair_keys import PairKey, PairKeys
from blindtune.privacy.noise import sample_discrete_gaussian

EVALUATION_COUNT = 1000


def print_duration(label, function, repeat_count=30):
    durations = []
    for _ in range(repeat_count):
        start = time.thread_time()
        function()
        durations.append((time.thread_time() - start) * 1000)
    print(f"  {label:<44} median {np.median(durations):8.3f} ms, worst {max(durations):8.3f} ms")


def measure_round(site_count):
    threshold = 2 * math.ceil(2 * site_count / 3) - site_count
    sharing = shamir.Sharing(threshold, is_packed=True)
    secret_keys = {peer: os.urandom(32) for peer in range(1, site_count)}
    pair_keys = PairKeys(0, {peer: PairKey(key, 0, peer) for peer, key in secret_keys.items()})
    seeds = [os.urandom(16) for _ in pair_keys.peers]
    context, digest = os.urandom(40), os.urandom(32)
    peers = pair_keys.peers
    secrets = shamir.generate_secrets(os.urandom, site_count)
    commitments = [shamir.commit_secret(secret) for secret in secrets]
    shares = shamir.split_secrets(secrets, sharing, site_count, os.urandom)
    corrupt_shares = shares.copy()
    corrupt_shares[:10] ^= 1
    indices = np.arange(site_count)
    steps = {
        "site: 3 key derivations per peer": lambda: [
            pair_keys.derive_keys(b"round", context, peers) for _ in range(3)
        ],
        "site: 1 keystream per peer": lambda: pair_keys.derive_streams(context, peers, True, 4),
        "site: 1 mask per peer": lambda: masks.sum_masks(seeds, digest, EVALUATION_COUNT),
    }
    print(f"{site_count} sites, threshold {threshold}, {EVALUATION_COUNT} evaluations")
    for label, step in steps.items():
        print_duration(label, step)
    print_duration("site: all of the above", lambda: [step() for step in steps.values()])
    print_duration(
        "site: split 2 secrets",
        lambda: shamir.split_secrets(secrets[:2], sharing, site_count, os.urandom),
    )
    for label, rows in [("", shares), (", 10 corrupt rows", corrupt_shares)]:
        print_duration(
            f"coordinator: reconstruct{label}",
            lambda rows=rows: shamir.reconstruct_secrets(indices, rows, threshold, commitments),
            repeat_count=5,
        )


def create_opendp_sampler(sigma):
    domain = dp.vector_domain(dp.atom_domain(T="i64"))
    return dp.m.make_gaussian(domain, dp.l2_distance(T="i64"), scale=float(sigma))


def measure_samplers():
    dp.enable_features("contrib")
    for count in (100, EVALUATION_COUNT):
        sigmas = np.random.default_rng(0).integers(10**5, 10**7, count)
        sampler = create_opendp_sampler(sigmas[0])
        print(f"{count} discrete Gaussian samples")
        print_duration("blindtune, distinct sigmas", lambda s=sigmas: sample_discrete_gaussian(s))
        print_duration("OpenDP, one sigma", lambda f=sampler, n=count: f([0] * n), 5)
        print_duration(
            "OpenDP, distinct sigmas",
            lambda s=sigmas: [create_opendp_sampler(x)([0]) for x in s],
            3,
        )


if __name__ == "__main__":
    measure_round(240)
    measure_round(1000)
    measure_samplers()
