# A committed round was lost with 11 of 12 sites responding (open)

Found by an independent tester of the core (a model). A group restarted and missed a round's preparation. The round was committed with
exactly K = 8 share holders, and one of them died.

The leader aborts such a round before its commit, if restarted sites respond by then and a retry fits before the deadline. That costs one attempt. The planner's
guard against such rounds also counts a site whose connection went silent and has just closed.

A site that had only been disconnected lacked the shares too if the leader changed, because they were in the old leader's memory (seeds 60000579 and 81001342).
With up to 64 sites, a commit now logs the ciphertexts that no site has acknowledged, and the session table. That costs 48 (n - K) bytes per absent site and
100 bytes per site. They are what the coordinator relays anyway, and only the session keys of their dealer and their receiver, which are in memory, open them. An independent tester of the rounds (a model) reviewed that against P0 and P1. At 240 sites, an outage would add 330 kB to every commit.

With real processes at 600 ms, 12 sites, a group disconnected, and the leader and one site killed at the commit, the evaluation was abandoned before this change and released after it.

In the tester's run the group finishes its handshakes only after the commit, so that run still fails. Until then the leader sees exactly K sites,
and P4 obliges it to use them.

| Option | Verdict |
|---|---|
| Plan the evaluation again | The dead site may have sent its shares, and two totals would differ by a few sites. Breaks P1. |
| Store the session key | A stolen disk and recorded traffic would open all of the session's rounds. Weakens P0. |
| Defer such rounds to the closing window | The same faults then lose them there, and a consortium at exactly K waits a whole deadline per rung. |
| One-time keys on disk, published ahead, and logged ciphertexts | Could work. It is a new key exchange, since K - 1 shares are derived from pair keys, and needs its own privacy review. Not built. |

No option avoids a stored key. A process that starts after the commit has only its disk and what the coordinator sends it, and the K - 1 other holders know nothing of its share. If it can compute
the share, so can anyone with a copy of that disk, for every round of the site's absence. An agent on an old copy could also confirm a second set of survivors.

Five of 29,000 seeds fail this way ([the list](../testing/failing-seeds.md)). In four, the round had exactly K participants and was planned in its closing window. The first restarted site joined
0 to 1.5 s after the commit. A delay of the plan by d seconds would only move the failure to the sites that join d seconds later, and take d from the time for a failover.

For disconnected sites in a roster of over 64, the limit is the log's rate. With n = 240 and K = 160, a commit without spare holders needs 80 x 48 x 80 + 24,000 = 331,200 bytes, about twice a second.
Each hour of such an outage would log 2.2 GB. The leader cannot know which site will return, so the shares of s of the 80 cover s/80 of the cases in which one does. Not built.

Tests: `test_a_round_with_exactly_k_share_holders_is_repeated_with_a_new_session`,
`test_a_new_leader_has_shares_for_a_site_that_returns_after_the_commit` and
`test_a_session_from_after_the_commit_replaces_a_dropout`, which passes since [the threshold](../../decisions/share-threshold.md) is below K. Where it is always K,
`test_a_site_that_restarted_without_shares_completes_the_quorum_where_t_is_always_k` is expected to fail.
