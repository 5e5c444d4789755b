# Preloaded trainings shared a file's offset

**Found by:** an independent tester of the trainers (a model).

**How it showed:** With `preload`, a module that opened its records at import read only the buffered part from its second forked
training on. Every release was 0.005 instead of 0.5. A module-level temporary directory was deleted by the first training's exit.

**Cause:** A forked child shares open file descriptions with the runner, and inherits its exit handlers.

**Fix:** The runner restores every file offset after a training. A module is not preloaded if its import leaves a pipe, a socket,
a file that is writable other than by appending, or a path from `tempfile`. Its libraries still are.

**Cost:** Such modules are imported in every training.

**Test:** `test_preloaded_trainings_share_no_file_state`.
