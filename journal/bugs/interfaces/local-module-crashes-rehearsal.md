# A project's own module crashed the rehearsal's coordinator

**Found by** a tester (a model). A `statistics.py` beside the trainer made `rehearse` fail, because its coordinator imported that file.

**Cause.** `rehearse`, `sandbox` and `simulate` start their replicas with `python -m blindtune`, which puts the working directory first on the import path.

**Fix.** They pass `-P`.

**Test.** `test_a_module_of_the_project_replaces_none_of_the_coordinator`.
