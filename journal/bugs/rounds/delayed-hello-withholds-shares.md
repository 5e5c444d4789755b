# A delayed `Hello` made sites withhold timely shares

**Found by** a review of [the deadline on shares](abandoned-total.md) (a model). After a failover, the sites' `Hello` messages arrived
0.6 to 1.5 s before a committed evaluation's deadline. It was abandoned, although a round trip took 0.1 s.

**Cause.** A site's only bound on the leader's clock included that delay, so it dropped the request for its shares. The next grant
corrected the bound, but the leader repeats a request only after 2 s and 3 round trips. Each request also added the old sample again.

**Fix.** The site keeps the request, and judges it again after each grant. After `Sync`, a request adds no sample.

A step of an hour in two sites' clocks lost nothing, even before the fix: it makes a site renew its lease at the barrier that follows the
commit, so the grant precedes the request for shares.

**Cost.** None. After a delayed `Hello`, the shares still take one round trip longer.

**Test.** `tests/virtual/test_share_deadlines.py`.
