# A kill lost an alarm

**Found by** a tester (a model), who copied the data directory directly after an alarm.

**Cause.** `raise_alarm` only queued the write for another task. The core's alarms were written after its ledger entries, which can erase their cause.

**Fix.** `raise_alarm` returns once the ledger's thread has synced the alarm, and the core's alarms precede its entries.

**Cost.** An alarm blocks the event loop for one sync. On a stalled disk it does so once, for 1 s, and the write stays queued, since a longer block would end the site's connections.

**Test.** `test_an_alarm_outlasts_a_kill`.
