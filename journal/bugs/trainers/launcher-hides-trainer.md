# A launcher hid an installed trainer

**Found by** an independent tester of the connectors (a model), also in 0.5.0. Behind the Slurm example, `python -m chest_trainer`, a console script and every container image had one version. An upgrade during a pinned study raised no alarm, and 0.25 was released instead of 0.9. `srun`, `env` and `conda run` hid a console script, and `config.py` hid `python -m installed`.

**Cause.** The scan looked for an installed package, and kept the arguments, only if the command named no local file at all, and took the first word for the program.

**Fix.** `code_commands.py` finds the first word behind the launchers. The program, its package and the identifying arguments come from there. Local files still come from the whole command, so a wrong split loses none. A console script is also searched in the environment that a launcher selects.

**Cost.** The versions of these commands change. Of 57 forms that were scanned before and after, 13 changed, all with a launcher or `sh -c`. [The decision](../../decisions/trainer-versions.md#launchers) has the options.

**Wrong guess.** Any `"$@"` in a command's position marked a launcher, but a trainer's helper function, `run() { "$@"; }`, has one too.

**A second tester** (a model) broke the first fix. To keep versions, it still took any script that reads `$1` for a launcher if the command named a Python file. So `CONFIG=$1; mim train "$CONFIG"` and `docker run IMAGE "$@"` were omitted, and an edit released 0.28 instead of 0.88. Now one rule holds: a launcher executes `"$@"`, and precedes a known program. Every other script is covered, even `python "$@"`. The arguments of a program that the host lacks count too.

**Test.** `tests/site/test_launchers.py`.
