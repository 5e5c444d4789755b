# `PYTHONPATH=$PYTHONPATH:lib` no longer imported from the working directory

**Found by** an independent tester of the connectors (a model). The script worked in a shell and in 0.5.0, and failed its check with `ModuleNotFoundError`. No release had this bug.

**Cause.** With an unset `PYTHONPATH`, that line leaves an empty entry, which is the working directory. The log of executed files sets the variable, so there was no empty entry.

**Fix.** If the variable is unset, and the trainer joins it with a separator without testing it, the log's value has an empty entry too.

**Rejected, on paper.** An empty entry for every trainer would let the working directory shadow libraries. Leaving the variable unset would lose the log for a very common line.

**Test.** `test_a_command_imports_from_the_working_directory_as_in_a_shell` compares six forms with a plain shell.
