# An outage of most replicas counted towards `max_seconds`

Two testers (models) killed two of three replicas for longer than a study's `max_seconds`. The study then ended at once, with a result from its first releases (bug 179).

**Cause.** Only jumps of the log's time stopped a study's running time. A replica that kept running had counted through the outage, so its term began without a jump.

**Fix.** A term's first `ClockRead` has the time since the log's last record, which no study counts. That also omits the time for which the last leader ran without writing a record.
So an idle leader writes one after 1% of the least `max_seconds`, between 1 and 30 s. It used to write one every 30 s, whatever else it logged.

**Not built.** Treating that time as skipped needs no field, but would restart the wait for a lease at each failover.

**Cost.** At most 100 more records per study with `max_seconds`.

**Tests.** `test_the_time_without_a_leader_is_no_running_time` and `test_an_idle_leader_records_the_running_time_in_proportion_to_max_seconds`.
