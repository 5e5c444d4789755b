# An enqueued parent without its conditional setting was refused at random

**Found by:** an independent tester of the results (a model).

**How it showed:** 11 of 20 configurations got "must set momentum".

**Cause:** The sampled parent had already masked the setting when the given parent replaced it.

**Fix:** The mask is applied last. Configurations that were accepted keep their codes.

**Cost:** None.

**Test:** `test_an_enqueued_parent_gets_its_omitted_conditional_setting`.
