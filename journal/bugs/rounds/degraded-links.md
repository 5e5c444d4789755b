# Late sites in most groups cost evaluations their deadlines (open for short deadlines)

Found in a run of `scenarios/faults/degraded_links.toml` with 240 real sites, on a host that was 39% slow. The links of 48 sites degraded, K was 60, and 147 evaluations were abandoned against P4.

**That run.** Three rounds had cohorts of 239, whose floor is their size less the slack, and were aborted. The retry waited behind nine other plans, and was committed 0.7 s after the deadline.
[Partial commits](../../decisions/partial-commits.md) have since deleted the packing keys that made those plans. A later real run abandoned nothing. Virtual time does not show that loss, before or after: not with 1.5 times the leader's costs and deadlines of 10 s and more, and on the new code not in three runs of the file with up to twice those costs.

**What virtual time does show** has the same fault and a shorter deadline. A last attempt has the floor K, but keeps its groups whole if its margin covers independent dropouts. The 48 late sites lie in most groups, and each takes its group with it. In two traced rounds 87 and 65 of 192 prompt sites survived, and 3 of 26 and 8 of 39 cohorts fell below K. Safe cohorts share a class, so each round failed whole.

With 400 open trials, runs that broke P4:

| `deadline_base_seconds` | Before partial commits | Now | Every last attempt splits all groups |
|---|---|---|---|
| 5, 6, 8 | 0 of 9 | 0 of 9 | |
| 4 | 2 of 3 | 0 of 3 | |
| 3.5 | 3 of 7 | 2 of 7 | 0 of those 2 |
| 3 | | 5 of 5 | 0 of 2 |

**The failed attempt** is the last column, `experiments/split_every_last_attempt.patch`. It keeps P4, but the sites pay for it in every round near a deadline, whether or not a link degrades. Without any fault, at 3 s, their mean exposure after 26 s rose from 0.3 and 0.5% of the budget to 13.0 and 13.4%. Privacy outranks availability.

Classes by margin among safe last attempts would save the larger cohorts, but not the short ones. That was not built.

**Wrong guess.** The floor of size less slack seemed to be the rule at fault. Both traced rounds had the floor K.

**Test.** `tests/scheduling/test_degraded_links.py`, with an expected failure at 3 s.
