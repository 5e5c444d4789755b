# A command's own shell script left the version

**Found by** an independent tester of the connectors (a model), also in 0.5.0. With `["sh", "train.sh", "configs/resnet.py"]`, an edit of `train.sh` raised no alarm, and a pinned study released 0.25 instead of 0.9.

**Cause.** Once a command named any other script, each of its shell scripts counted as a site's launcher, such as the Slurm example's. A test asserted that for a script of this very form.

**Fix.** A launcher must use its arguments, and refer to no code other than shell scripts and what the command names.

**What remains.** `installed-trainer --augment strong "$@"` with a Python configuration has the form of `srun --gpus 1 "$@"`. [A later fix](launcher-hides-trainer.md) tells them apart.

**Test.** `test_a_shell_script_that_starts_other_code_is_no_launcher`.
