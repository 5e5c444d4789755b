# The log of executed files refused ordinary trainers

**Found by:** a tester of that change (a model), who started a real agent on 34 layouts. 0.5.0 offered all of them, and the change refused 18. No release had this bug.

| Layouts | Cause | Fix |
|---|---|---|
| 6: `torch.hub` or a temporary module, in a directory that a launcher, the trainer, `TMP` or a link in `~/.cache` chooses | The agent knew only its own and the policy's variables | The process that executes a file logs its cache directories |
| 2: `${PYTHONPATH:-src}` or `setdefault` | The log's own entry in `PYTHONPATH` disabled the default | The scan detects these forms, and the entry is then added only to a `PYTHONPATH` that is set |
| 1: a cluster's `sitecustomize` | It ran under the hook | The hook is installed after it |
| 3: a program on the `PATH`, or by its absolute path | [It was not covered](edited-program-is-unnoticed.md) | It is covered |
| 2: `sys.path` or `PYTHONPATH` with a computed start and several components | The scan tried single components | It also tries the constant end |
| 4: a zipapp, a directory with `__main__.py`, `pkgutil.walk_packages`, an editable package that only a library imports | The version really omits code | None. The error names the file and the setting. |

The hook also hashed a whole archive again for each of its modules, and now does so once per process.

**Cost:** The subprocesses of a trainer with a default `PYTHONPATH` are not observed, like those of a launcher that overwrites it. Other tests of that variable, such as `[ -z "$PYTHONPATH" ]`, still see the log's entry:
they usually extend it in the other branch, and would lose the log for nothing. The last two fixes in the table change those trainers' versions.

**Wrong guess:** A checkpoint directory that links to another volume was expected to fail too, and did not.

**Tests:** `tests/site/test_ordinary_trainers.py`, and the cases "joined import path" and "computed import path" of `tests/site/test_trainer_digest.py`.
