# The noise sampler

## Problem

Each site needs about 1,000 exact discrete Gaussian samples per round, between receiving the plan and
submitting. Rounding a floating-point normal is not acceptable: at sigma 1, a million such samples
fail our chi-square test, and the privacy proof does not cover them.

The first design was OpenDP's sampler (50,000 samples/s in the prototype), drawn ahead of time. The
survivor floor ended that: sigma depends on the cohort, which only the plan reveals, and differs
between evaluations.

## Options

`OMP_NUM_THREADS=1 uv run python benchmarks/site_crypto.py`, CPU milliseconds, median (worst), on one
core of a shared AMD EPYC.

| Sampler | 100 samples | 1,000 samples |
|---|---|---|
| OpenDP 0.16, one measurement per sigma | 29.5 (31.0) | 293 (294) |
| OpenDP 0.16, if all had one sigma | 2.26 (5.34) | 20.9 (21.0) |
| Prototype: exact NumPy, one sigma, in bulk (900,000/s) | | 1.1 |
| Chosen: rejection with lazy precision, distinct sigmas | 0.13 (0.38) | 0.42 (0.84) |

Even OpenDP's best case would be five times a site's whole cryptography, and 10 cores for 240 simulated
sites at two rounds a second. The target of 1 ms is met.

## How it stays exact

The published exact samplers loop over Bernoulli trials, which vectorizes badly. Ours draws a
candidate (a geometric block of width sigma, a uniform remainder, a sign), and needs one comparison of
a uniform real number with an acceptance probability. Floating point computes that probability to
better than 1e-13. The first 32 bits of the uniform number settle the comparison unless they are within
one unit of it, which happens 2 times in 2^32. Then `decimal` and more random bits decide. So floating
point never decides a case that its rounding could change, and the support is unbounded.

Half of the candidates are accepted. Once few elements are pending, each gets several candidates per
iteration, because the overhead of NumPy calls dominates.

## Evidence, and a mistake

Tests compare a million samples at sigma 1 and 3 with the exact mass function, and 500,000 with
OpenDP's. They check large sigmas for normality and uniform low bits, and small mixed batches for
independence.

Statistics cannot reach the rare paths, so other tests feed chosen bytes to them: comparisons that
differ only after 158 bits, against rational arithmetic; a block beyond the 31 vectorized bits; a
remainder with modulo bias. The first version was wrong on such a path. `np.bitwise_count` counts the
bits of the absolute value, so a word of 31 zero bits gave block 1 in place of 31. That is an error of
2^-31, which no distribution test would have shown.

The running time does not depend on the score. It depends on the accepted value only on the rare path.
