# The time of a model's copy showed that a confirmation had not diverged

**Found by:** a tester of the sites (a model), by reading the code.

**How it showed:** With `studies/` on another file system, a site reported a confirmation only after it had copied the model. A diverged one has no model, and was early by that time.

**Cause:** The delay of a diverged training is drawn from times that omit the copy.

**Fix:** Where hard links do not work, the copy runs in the background. The trial's checkpoint stays until it is done, as after a failed copy. A model that arrives after
its study's end is deleted unless it won.

**Cost:** At such a site, the export can fail after the study's end until the copy is done. After a restart between the end and the copy, a losing model stays until the study's next end. The report still waits for
hard links and their syncs, whose time grows with the number of files.

**Test:** `test_a_copy_to_another_file_system_delays_no_report`.

**Regressions,** found by a tester of the models (a model):

- After one failed copy, the models of all studies waited for its next retry, up to an hour. A new model now ends that wait, at the cost of another attempt at the failed copy. `test_a_failed_copy_delays_no_later_model` shows it, and the tester's script passes.
- The losing models after a restart are open: 8 stayed instead of 1. Only the agent's memory tells a copy that an end has preceded from a confirmation of a later extension, which must be kept.
  A fix has to store that list with the end, and was not attempted. `test_a_losing_model_that_is_copied_after_a_restart_is_deleted` is expected to fail.
