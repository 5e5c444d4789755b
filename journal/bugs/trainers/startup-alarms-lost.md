# An agent that stopped during its start lost its alarms

**Found by:** a fixer (a model), who read the code after [one such alarm](damaged-health-record.md) was lost.

**How it showed:** The agent found a winner's model damaged, and stopped during a trainer's first check. Neither `site status` nor the log had the alarm, and no later start repeats it.

**Cause:** `raise_alarm` only queued the message for a loop that starts after `backend.open`.

**Fix:** A separate task stores alarms once the ledger is open, and the agent stores the remaining ones before it closes the ledger. A kill between an alarm and its write still loses it, so `test_an_alarm_outlasts_a_kill[False]` is expected to fail.

**Failed attempt:** Setting `has_opened_ledger` outside the new serving task let the status publisher read an unopened backend, so no agent started. `tests/site/test_commands.py` showed it.

**Cost:** Two more tasks per agent.

**Test:** `tests/site/test_startup_alarms.py`.
