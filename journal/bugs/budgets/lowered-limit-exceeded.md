# A study exceeded a lowered limit

**Found by:** an independent tester who checked recorded histories (a model).

**How it showed:** 14 trials ran after `extend` had set a total of 9.

**Cause:** Steps that were queued under the old limits still opened.

**Fix:** The driver compares the study's commands with those of its queue wherever steps are taken, and discards outdated ones.

**Cost:** None.

**Test:** `test_a_lowered_limit_holds_for_earlier_advice`.
