# A training lost the data of objects that only a preloaded library held

**Found by:** comparing a forked training's files with those of a new interpreter, for the [short exit](../../decisions/trainer-call-overhead.md).

**How it showed:** An unclosed file in a mock library's cache stayed empty, and an object there was never finalized. So were the trainer's own globals, once the library held one of its functions.

**Cause:** The runner calls `gc.freeze`, so the exit never collected a library's reference cycles, nor what they held.

**Fix:** If one of the training's objects with a finalizer outlives its modules, the exit unfreezes and collects everything. That costs about 0.4 s with PyTorch.

**Test:** `test_exit_writes_what_a_new_interpreter_writes`. The earlier code loses the file in three of its cases.
