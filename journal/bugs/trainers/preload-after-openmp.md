# A preloaded module's thread pool hung later trainings

**Found by:** a tester (a model), as bug 201.

**How it showed:** A module that prepared its data with OpenMP passed its first training. With `preload = true`, the second hung until `timeout_seconds`.

**Cause:** The runner imported the module, and a fork has the pool's state without its threads. The test for that existed, but only the frameworks used it.

**Fix:** A module whose import leaves a thread is not preloaded, as with pipes and shared memory.

**Cost:** One fork per training with `preload`. Such a module is imported in every training.

**Tests:** `test_a_module_whose_import_starts_a_thread_pool_is_not_preloaded`.
