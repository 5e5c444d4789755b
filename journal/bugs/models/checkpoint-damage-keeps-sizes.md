# A trial resumed from a checkpoint whose bytes had changed

**Found by:** a developer (a model), who listed the site's files that lack a checksum.

**How it showed:** One of 4 agents was stopped between two rungs, and its checkpoint's files were overwritten at their sizes. The release was 63.5 `noise_sd` off. With the fix it is 0.4.

**Cause:** The manifest had a digest of only the names and sizes.

**Fix:** The slot hashes the working copy after the trainer's call, and the manifest stores that digest. The next training hashes its own copy, and on a mismatch
makes one call from epoch 0. A kept model takes the same digest, which also closes [the interval before its background hash](damage-before-model-digest.md).

Hashing a kept model before its report had [shown a divergence](model-copy-shows-divergence.md), because the times from which a divergence's delay is drawn omitted it.
Both new hashes are inside those times, and precede the delay, so they count as the trainer's own loading and saving do.

Median seconds until the report, with a 200 MB checkpoint on a loaded machine, from one run with 8 to 12 trials per cell:

| Trainer | First rung, before | After | Second rung, before | After |
|---|---|---|---|---|
| Succeeds | 0.44 | 0.68 | 0.77 | 1.06 |
| Diverges at once | 0.49 | 0.72 | 0.69 | 1.04 |
| Saves, and then diverges | 0.52 | 0.80 | 0.73 | 1.05 |

**Rejected, not built:** A background hash leaves an interval without a digest. Verifying in `find_manifest` would allow one call per rung after a mismatch,
but is outside the measured time, and a diverged trial has nothing to verify.

**Open:** A tester (a model) showed that the single call breaks the promise of one call per rung: with all 4 sites damaged, and a trainer that depends on its calls' boundaries, a release was 0.30 instead of 0.90.
The rungs are chosen before the hash. Restarting them on a mismatch was not built: the discarded copy and hash would be outside every measured time too.
It [was built later](../../decisions/stored-models.md), and `test_a_checkpoint_with_a_flipped_bit_gets_one_call_per_rung` passes.

**Cost:** Two reads of the checkpoint per rung, and an optional field. Times that 0.3.0 recorded omit the hashes, so delays can be short by that much until new times replace them.

**No fix:** 0.3.0 stored no digest, so nothing shows damage to its checkpoints, or to its models before their first hash. That is a stated limit.

**Test:** `test_a_checkpoint_with_a_flipped_bit_is_trained_again`, `test_a_divergence_with_an_unreadable_checkpoint_is_no_failure`, and
`test_the_delay_of_a_divergence_accounts_for_every_hash`, which replaces the test that a model's background hash delays no report.
