# An outage during the first check blocked the trainer

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** `sbatch` failed from the check's third job on. The site blocked all settings, also after the outage and a
restart.

**Cause:** A region is stored only if the reference training still works, but the first check set its reference after its probes.

**Fix:** The first check repeats its new reference too. If that fails, the trainer is checked again at the next start.

**Test:** `test_outage_during_the_first_check_blocks_nothing`.
