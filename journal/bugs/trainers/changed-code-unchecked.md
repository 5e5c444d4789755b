# Changed code served studies without a check

**Found by:** a tester (a model), as bug 199, with a lead.

**How it showed:** New code returned labels of -1 and 1. The site offered it, also after a restart, and a study confirmed 0.45 for a model of 0.9. By the lead, the update's `site clear-alarms` also unblocked bounds that the first check had found, without probing them again.

**Cause:** The health record's key covered the policy's entry, and not the code.

**Fix:** The record [names the version that passed](../../decisions/trainer-versions.md#changed-code-is-checked), and no other version serves a study. That holds for trainers of shared models too. After `clear-alarms`, the probed regions stay until new probes pass.

**Cost:** One first check after each change of the code, and one after the upgrade, since 0.5.0 did not record what it had checked. The trainer is suspended meanwhile.

**Tests:** The last four of `tests/site/test_executed_code.py`. `test_trainer_changes.py` now waits for the check after each edit.
