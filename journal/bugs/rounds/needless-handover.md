# A leader hands over for a site that no replica reaches (open)

Found by an independent tester of the archive (a model). An evaluation needed a site that went silent for all replicas. In 1 of 32 such cuts, at a round
trip of 600 ms, the leader resigned although no other replica could do better. That costs one failover, and loses nothing.
A rerun with real processes had none in 25 cuts, so the cause below is shown only in simulated time.

**Cause.** A site pings all replicas together. Followers count that ping as liveness, but the leader ignores it if it is
[unsolicited](one-way-cut.md). The leader's timeout can thus begin seconds before theirs, and it hands over after being outranked for 0.5 s.

**Failed attempt.** The leader's timeout also ran from an unsolicited frame, if that came before the timeout had expired. The figures are from the
gateway's own `SiteConnection` in simulated time: three replicas, a site that sends only pings, 600 ms, and 1,000 cuts of each kind.

| | Cuts from all replicas in which a follower lags by over 0.5 s | Seconds to notice a cut from the leader: mean, maximum | The same for a one-way cut |
|---|---|---|---|
| Unchanged | 248 | 2.8, 4.0 | 3.3, 5.9 |
| Attempt | 42 | 3.2, 4.0 | 4.4, 7.6 |

It was not kept. It delays every useful handover, and [a late handover abandons evaluations](../testing/failing-seeds.md), while a closing window has
time for one failover.

**Not built.** A follower that outranks the leader could ping its sites before it says so. That adds a round trip to every useful handover too.

**Test.** `test_no_follower_outranks_the_leader_by_a_site_that_is_cut_from_both` is expected to fail.
