# A study with long deadlines stopped the others

**Found** by a model tester, on real processes with 8 sites.

**How it showed.** After 20 s of slow links, 16,000 long evaluations arrived. A study of short ones then released nothing until they had ended.

**Cause.** Three rules together. Late rounds of 1 to 16 evaluations each shrank the window, and such small rounds could not raise it again.
The long evaluations then filled the demand bound, so not even an evaluation with K results got a deadline. And the few offers per heartbeat were limited by the same bound, so there were none.

**Fix.**

- A batch changes the window only within four times what was in flight. That already held for growth, and now holds for a late batch too.
- An evaluation with K results always gets its deadline. That also removes the late deadlines of a cold start.
- While a study has no open evaluation, the few offers per heartbeat need no room.

**Cost.** If the capacity falls while the first offers are trained, they can now miss their deadlines, where they used to get them late.

**Wrong guess.** The few offers could always leave. On links of 30 kbit/s they added up beyond what a closing window releases.

**Test.** `test_a_study_proceeds_while_the_demand_bound_admits_nothing`, and `test_one_answer_changes_a_capacity_within_limits`.
