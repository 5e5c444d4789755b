# A site that kept restarting delayed the others

Found by an independent tester (a model). Beside exactly K other sites, a site that presented a new session every second cut the releases per 15 s
from 41 to 1. Nothing was abandoned.

**Cause.** Near K, the planner waits until the closing window for a round whose shares every responding site can hold, and each new session outdates the prepared ones.
A complete evaluation also awaited the site's result.

**Fix.** After four sessions in a row that were each too short for a round, no plan awaits the site. It counts again once a session has lasted 5 s, or a retry's time
if that is longer. The first attempt missed the closing rule's shortcut by counts, which still awaited the result.

In virtual time, with 12 sites and a round trip of 0.6 s, 30 s had 22 releases without restarts, 2 with them, and 13 with the fix. The first four restarts still cost their time.

**Cost.** Meanwhile, a round can be committed with exactly K share holders (bug-restarted-site-lacks-shares.md), and a confirmation can lack that site.

**Tests.** `tests/virtual/test_restarting_site.py`.
