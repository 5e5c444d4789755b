# A site that keeps restarting delays the others (open)

Found by an independent tester (a model). Beside exactly K other sites, a site that presented a new session every second cut the releases per 15 s
from 41 to 1. Nothing was abandoned.

Near K, the planner waits until the closing window for a round whose shares every responding site can hold, and each new session outdates the prepared ones.
No fix was tried. Without that wait, one dropout can lose a committed round (bug-restarted-site-lacks-shares.md). A limit on the wait per site could keep both.

Test: the expected failure of `test_a_restarting_site_does_not_delay_k_other_sites`.
