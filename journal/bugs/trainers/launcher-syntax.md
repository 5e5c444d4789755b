# Ordinary launch scripts gave a site its own version

**Found by** a tester of the launchers' fix (a model), which had caused it. With `if ! "$@"` or `srun $OPTIONS "$@"` in its script, a site declined every study. 0.5.0 omitted such scripts.

**Cause.** The scan split a script at every `;` and `$(`, also inside quotes, and took keywords and variables for programs. By the same mistake, `docker run IMAGE sh -c "cd /app; $*"` was a launcher.

**Fix.** `code_shell.py` splits a script into commands and words, and follows its functions and the values that it gives its variables. Another variable is an option or a path only behind a launcher that takes those. A script with an image digest is no launcher. Of the tester's 35 lines for `job.sh`, 15 had the version of 0.5.0, and 34 do now. The last starts a container.

**Rejected, on paper.** `shlex` fails at an apostrophe in a here-document. A shell parser would be a dependency of every trainer's interpreter, in which the scan runs.

**The fix caused two bugs**, which a comparison of 57 further scripts and a fuzzer found. `srun -J "$NAME"` took a value's second word for the program, so an option's value is no longer expanded. An escaped space before `"$@"` recursed without end.

**What remains.** `$RUNNER "$@"` can start anything, so that script counts unless it assigns the variable. A further tester (a model) found about 20 such forms that agreed in 0.5.0, such as `>&2 echo "$*"`. `test_a_launcher_that_the_scan_misreads_leaves_the_version_unchanged` is an expected failure with four.

**Tests.** `test_a_launcher_with_other_shell_syntax_leaves_the_version_unchanged`, and `test_a_script_with_its_own_program_is_no_launcher` for the opposite.
