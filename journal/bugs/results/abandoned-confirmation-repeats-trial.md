# An abandoned confirmation made its configuration run again

**Found by:** an independent tester of the results (a model).

**How it showed:** One of three configurations was released as six trials.

**Cause:** A configuration counted as untried if its latest trial was abandoned, also if that was a confirmation.

**Fix:** Proposals ignore confirmations.

**Cost:** None.

**Test:** `test_abandoned_confirmations_repeat_no_trial`.
