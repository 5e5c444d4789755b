# Each leader restarted the webhook's stall timer

**Found by** a reviewer (a model). With a failover every 500 s and `stall_seconds = 600`, no stall was ever reported.

**Cause.** The start of a wait was only in the leader's memory.

**Fix.** The leader logs when a wait starts and ends, and measures it in the log's time. A new leader's first check ends no wait, since it may not know the cause yet.
Counting from the study's last release lost on paper: after a long training, the seconds in which the sites reconnect would be reported as a stall.

**Cost.** At most one record per study and check, only with a webhook.

**Test.** `tests/coordinator/test_stall_timer.py`.
