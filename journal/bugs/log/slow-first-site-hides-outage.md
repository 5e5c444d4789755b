# One site with a slow clock hid an outage

An independent tester of rosters (a model) suspected from the code that the log's time can lag after a restart. It took three replicas, twelve sites and K = 4
to show that. After an outage of 35 s, only a site that was 120 s behind was connected at the election, and then four others returned. Two evaluations with
deadlines of 35 s were released after over 45 s.

**Cause.** The term rightly started at the log's last time, since no site supported the local one. But an unconfirmed time made only jumps of over 60 s,
so it kept a smaller lag until most machines had connected.

**Fix.** A term that started behind the local time takes that time, once, as soon as the connected machines support it. Following it at every step would
let a later step of the local clock abandon evaluations. On real processes, both evaluations are now abandoned.

**Cost.** None measured. As with [a longer outage](few-clocks-end-study.md), the jump counts towards `max_seconds` only once most machines confirm it.

**Test.** `test_a_slow_first_site_hides_no_outage`.

**Later.** A [new design](../../decisions/log-time.md) replaced this, and closed what was open.
