"""The CPU time and size of one range proof. See journal/decisions/record-side-channels.md.

It needs `pybulletproofs`, which binds the Rust crate `bulletproofs`, and has wheels up to Python
3.10. The project does not depend on it.
"""

import time

from pybulletproofs import zkrp_prove, zkrp_verify

PROOF_COUNT, BIT_COUNT = 200, 32

if __name__ == "__main__":
    start_time = time.process_time()
    proofs = [zkrp_prove(value, BIT_COUNT)[:2] for value in range(PROOF_COUNT)]
    middle_time = time.process_time()
    assert all(zkrp_verify(*proof, BIT_COUNT) for proof in proofs)
    prove_seconds, verify_seconds = middle_time - start_time, time.process_time() - middle_time
    print(
        f"{1000 * prove_seconds / PROOF_COUNT:.1f} ms to prove, "
        f"{1000 * verify_seconds / PROOF_COUNT:.2f} ms to verify, {sum(map(len, proofs[0]))} bytes"
    )
