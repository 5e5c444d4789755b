# Preloading dropped a variable that was set only around an import

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** A module set `OPENBLAS_NUM_THREADS`, imported NumPy and restored the variable. Only its first training had that
thread count.

**Cause:** The environment was compared only before and after the module's import.

**Fix:** An audit hook also compares it at the first import of each preloadable library.

**Test:** `test_variable_that_is_set_only_around_an_import_prevents_preloading`.

**Second round:** A later tester (a model) saw in the code that a function can set a variable only for some settings, and then import the library. A training with other settings had
already preloaded it. A library that only the function imports is no longer preloaded, so each such training pays for that import.
Test: `test_variable_of_only_some_settings_precedes_an_import_in_the_function`.
