# A Python file that the trainer writes failed every trial

**Found by** an independent tester of the connectors (a model), also in 0.5.0. A trainer with `shutil.copy(__file__, "output/trainer.py")` passed its check. Then every training failed with "was written to during the training".

**Cause.** The scan took every string that names a script for code, and only a study's trainings were compared with the files' statuses.

**Fix.** The scan skips a path that a call overwrites: a copy's destination, `open` for writing, `write_text` and `dump`. For a path in a variable, the log of executed files now also has the overwritten Python files. So the first check refuses that trainer, and names `site_files`.

**Rejected, on paper.** If the check compared statuses, an administrator's `touch` would withdraw a trainer until a restart. Omitting whatever a training writes would make the version depend on the settings.

**The fix caused a bug**, which CI found. The audit hook now ran code at every `open`, also in the last finalizers, when the interpreter's exit has already cleared modules. Their `open` failed, so their files were lost. The hook now returns during the finalization. A test of its own module's globals did not help. `test_exit_writes_what_a_new_interpreter_writes` shows it.

**Shell scripts** had the same bug: with `cp train.py output/a.py`, 4 real sites released nothing. The scan now also skips the `.py` target of `cp`, `mv`, `rsync`, `tee` and a redirection. At first it took those words anywhere in a line, so `--parallelism cp --config model.py` hid a configuration, and a tester (a model) released 0.5 from scores of 0.9 and 0.1. They must now start a command.

**What remains.** A script that writes a Python file and also names it elsewhere, or in a variable, still passes the check. The trainings' error names `site_files`.

**Tests.** Three of `tests/site/test_ordinary_trainers.py`.
