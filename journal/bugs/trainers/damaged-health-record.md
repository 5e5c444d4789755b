# Damage to a trainer's health record went unnoticed

**Found by** a fixer (a model), who looked for the cause of [undetected damage to `study.json`](../models/damaged-study-record.md) in the site's other files.

**How it showed.** One flipped bit in `trainer-health/` changed or reset the blocked regions and the failure count, without an alarm. One in `status.json` changed the budget
that `site status` shows. Neither reader handled invalid UTF-8.

**Cause.** Neither file had a checksum, and a health record that did not decode counted as missing.

**Fix.** Both have one. A damaged health record raises an alarm, and blocks its trainer until `site clear-alarms`: with the alarm alone, the blocked settings were served again. A damaged status file is ignored. Files of 0.3.0 open without a checksum.
The alarm waits for `open`: a first version raised it in the constructor, before the agent exists.
A tester of the failovers (a model) then stopped an agent in its first check, which kept the block and lost the alarm. Each start now raises one while all settings are blocked,
as `test_each_start_raises_an_alarm_while_a_trainer_is_blocked` shows.
The cause [also lost other alarms](startup-alarms-lost.md).

**Other files.** The ledger and `round-secrets/` had checksums. Save markers and lock files store nothing that is read back.

An open trial's checkpoint had only a digest of its listing, and [now has one of its bytes](../models/checkpoint-damage-keeps-sizes.md).

**Cost.** A record that is edited by hand counts as damaged. The site's studies lack it until its administrator reacts.

**Tests.** `tests/site/test_damaged_files.py` and `test_an_agent_starts_with_an_alarm_for_a_damaged_health_record`.
