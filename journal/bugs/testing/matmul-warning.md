# "invalid value encountered in matmul"

The test suite sometimes printed this `RuntimeWarning` for the product of a mask of groups with the groups' sizes. Both operands were small integers in float32.

**Cause.** The warning depends on what the C stack held before the call. With the stack filled with signalling NaNs, OpenBLAS 0.3.31's AVX-512 kernel for a float32
matrix times a vector warns exactly when the vector has 5 elements and the row count is 2 or 3 modulo 4. All 39 x 69 shapes that were tried gave correct results, so the
kernel must compute unused lanes from uninitialized memory. Float64 never warned, and neither did `OPENBLAS_CORETYPE=Haswell`. Tests with 5 groups are common.

**Fix.** Both counts use float64. `tests/protocol/test_member_counts.py` fills the stack in the same way, so it fails without the fix, but only on processors with AVX-512.
The surrogate printed the same warning while it had 5 inducing points or coefficients. It needs float32 for speed, so its three such products ignore the flag.
