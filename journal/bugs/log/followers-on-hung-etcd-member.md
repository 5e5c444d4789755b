# Followers of an idle consortium stayed on a hung etcd member

Found by an independent tester of recovery (a model). The disk of the first endpoint hung while nothing was appended. The followers copied
no later entry, none took over when the leader stopped, and `status` exited with 0 until then.

Followers poll with serializable reads, which a hung member answers at once, so they returned to it for good when its first penalty ended.
A follower repeats the read linearizably if the state precedes the one that it has observed, or has had no heartbeat for 2 s. The hung member
does not answer that, and is penalized again. `status` exits with 1 if any replica knows no leader.

Cost: while the member hangs, a follower retries it every 30 s, and then lags for the request timeout of 3 s.

Test: `test_a_follower_avoids_a_hung_member_whose_head_equals_its_own`.
