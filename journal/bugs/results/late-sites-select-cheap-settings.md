# A few late sites made a study confirm cheap, worse settings

**Found by:** a model tester of regressions (bug 158).

**How it showed:** With 4 of 96 sites too slow for the optimum, the mean regret was 0.068 instead of 0.4.0's 0.0002, and a study took 892 s instead of 453 s.

**Cause:** A missed deadline counted as a trainer's failure, which costs a candidate 30% of the range. Each penalty then started another batch, which lasted a whole deadline.
`benchmarks/result_rule` called those settings untrainable, so it rewarded the choice.

**Fix:** A late site is no evidence of a failure, and causes no repeat. The result is provisional with `late_sites`, and its interval allows for any score there.
A site that a release at K sites left behind is not late at all. The benchmark now counts a late site's score like any other.

**Wrong guess:** That deleting the penalty suffices. Twelve tests then failed in which worse settings lead only because all their releases lack a low group. A flat 0.06 times the late weight fixed one of them.
The penalty now applies only while fewer than two first rungs have that group, or fewer than two lack it, and is 0.4 times its weight.

**Result:** A regret of 0.0001, and 459 s in the median. Two of the 24 studies run a second batch, and take 785 s.

**Cost:** Settings that hang at a few sites can win, provisionally. **Test:** `tests/search/test_late_sites.py`.
