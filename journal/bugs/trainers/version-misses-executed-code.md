# A study was scored by code that its version did not cover

**Found by:** a tester (a model), as bugs 196, 197, 198 and 200, with two leads.

**How it showed:** After the documented update, `v1/run.sh` ran the new `train.py` under the old version: releases went from 0.8 to 0.2. The same happened without an alarm behind a linked policy directory, a linked script and a command's own
environment, and after a rollback with `preload`. With `site_files` or `code_files`, or after Jupyter's autosave, the version changed although no code had, and the study waited.

**Cause:** The scan resolved paths from other directories, and in another interpreter, than the training did, and nothing compared the two. A runner imports the trainer after its first training, and was kept when that training's version check failed.
Patterns were expanded in the policy's directory only, and matched every file.

**Fix:** [Each training now tests the scan](../../decisions/trainer-versions.md#the-scan-is-a-prediction-and-each-training-tests-it), and a previous version gets a working directory in which its relative paths lead to the copy. The scan follows `cd`, a script's link, a notebook's cells and the command's interpreter. It still finds the imports of a file whose syntax it does not know.
Links on the way to the code are watched. Any failed check after a training ends its runner. Patterns skip a list of editors' and tools' files, other entries' copies and the data directory. Bytecode that is older than its source is deleted, also after an edit while the agent was stopped.

**Rejected:** omitting all hidden files, since `plugins/.env` is configuration, and a missed change is worse than a waiting study.

**Cost:** See the decision. A command is scanned twice if it has its own interpreter. A version changes once at the upgrade where 0.5.0 covered the wrong files, and a trainer that loads local code by a computed path must list it.

**Tests:** `tests/site/test_executed_code.py`, and the new cases of `test_trainer_digest.py`.
