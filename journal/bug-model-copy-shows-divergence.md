# The time of a model's copy showed that a confirmation had not diverged

**Found by:** a tester of the sites (a model), by reading the code.

**How it showed:** With `studies/` on another file system, a site reported a confirmation only after it had copied the model. A diverged one has no model, and was early by that time.

**Cause:** The delay of a diverged training is drawn from times that omit the copy.

**Fix:** Where hard links do not work, the copy runs in the background. The trial's checkpoint stays until it is done, as after a failed copy. A model that arrives after
its study's end is deleted unless it won.

**Cost:** At such a site, the export can fail after the study's end until the copy is done. After a restart between the end and the copy, a losing model stays until the study's next end. The report still waits for
hard links and their syncs, whose time grows with the number of files.

**Test:** `test_a_copy_to_another_file_system_delays_no_report`.
