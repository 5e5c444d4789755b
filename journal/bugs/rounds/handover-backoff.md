# Each cut of a leader delayed the next handover

An earlier test run had one unexplained handover of 9.8 s, whose logs were not found. A developer (a model) repeated handovers with three replicas, four sites
and a running study. After SIGTERM, 24 took at most 1.4 s. When each new leader was cut from all sites within seconds, the last six of 15 took 16, 10, 22, 6, 30
and 24 s, although a majority of the replicas reached every site.

**Cause.** The delay of a resignation doubled, up to 60 s, until a term of that replica had lasted for 60 s. That is meant for sites that refuse every leader, but
it applied to any resignation, and time as a follower did not reset it.

**Fix.** A leader that has had K synchronized sites for 3 s, and then reaches under half as many, resigns after 0.5 s and leaves the backoff unchanged. Sixteen such
handovers took 0.6 to 1.7 s.

**Not built.** Resetting the backoff whenever K sites are synchronized would undamp elections if sites refuse the leader only after their `Sync`, or if one slow
link makes each leader lack a site. So several leaders that are cut from only some sites still hand over late, which remains a known issue.

**Cost.** If most sites disconnect from every leader after over 3 s, each term ends in an election.

**Tests.** `test_earlier_resignations_do_not_delay_a_leader_that_loses_most_sites` and `test_the_backoff_remains_if_sites_refuse_their_sync_or_few_are_lost`.
