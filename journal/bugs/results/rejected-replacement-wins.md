# A rejected replacement wins after the next command (open)

**Found by** an independent tester of the last fixes (a model), with real processes, in 2 of 2 runs of each case.

**Symptom.** `study confirm` finds that the result diverges in some repeats, tries [a replacement](repeats-replacement-gaps.md), and rejects it because it crashes.
A second `confirm` rejects another one, and then recommends the first, which one site had failed 7 of 7 times.
After an `extend`, a replacement with 4 failures in 5 confirmations beats a stable 0.80 with its one score of 0.83. The notice counts the failures.

**Cause,** by reading. `_find_winner` excludes one failed replacement, and does not check the next winner. At an extension's end it checks none.

**No fix was tried,** for lack of time to test one. It should exclude every failed replacement, at every end.

**Why replacements stay.** Without them, partly diverging settings stay the result of a plain `confirm`. This bug needs that case, a crashing replacement and a further command.

**Tests,** both expected failures: `test_a_second_request_restores_no_failed_replacement` and `test_an_extension_restores_no_failed_replacement`.
