# One record failed every later block of an untrusted model

**Found by** a tester (a model) as the flaw of [a guard that was reverted](../../decisions/record-side-channels.md). It also holds without that guard, and in 0.5.0.

**Symptom.** Weights make the trainer fill the temporary directory on one record. The block is killed at its timeout, its files stay, and the later blocks fail on the full disk.
With a file that stands for the full disk, a model of 0.73 scored 0. The site had paid for a sensitivity of 1/16.

**Cause.** Blocks had separate processes, but one temporary directory, and a killed process deletes nothing.

**Fix.** Each block gets an empty `TMPDIR` below the trainer's own, and the agent deletes it after the block's processes have ended. It is not in the data directory, where a full disk would stop the agent.

**Cost.** A cache that a library keeps in the temporary directory is empty in each block. The template is scored in the same way first, so a trainer that needs the cache is suspended, and gives no wrong score.

**What remains.** Files that the trainer writes elsewhere, and a GPU's state (`test_one_record_does_not_let_untrusted_weights_suspend_a_trainer`).

**Test.** `test_the_temporary_files_of_a_killed_block_fail_no_other_block`.
