# Admission was quadratic in the running studies

Bug 211, found by an independent tester of the limits (a model). With 64 running studies in each of 16 datasets, the leader's steps grew to seconds, and it lost its term.

**Cause.** Each step visited every waiting study. Each visit searched all of them for the earliest virtual time, and for a borrower, whose remaining search time it computed again.

**Fix.** The turns come from a heap, and the borrowers are sorted once per step. A study whose sites are full is skipped before its durations are predicted. The order of offers is the same, except for exact ties between borrowers.

**Wrong guess.** Linear seemed enough. It still cost 0.2 ms per study and step, and the script had 86 and 103 releases of the 250 that it requires.

**Second fix.** An admission visits the studies with open evaluations, the 64 idle ones with the next turns, and 64 others in rotation. One dataset has no more than that, so nothing changes for it.
Rotation alone would have cost a study its priority whenever it was idle. A cap on the running studies of all datasets would have weakened the documented limit of running studies per dataset. An assignment and a replica's rank no longer examine every study either.

| Running studies (CPU time in the model, on 6 sites) | 64 | 1,024 | 4,096 | 10,000 |
|---|---|---|---|---|
| An admission after the first fix | 25 ms | 240 ms | | |
| The longest of 29 steps after the second | 20 ms | 53 ms | 94 ms | 107 ms |
| The first step | 15 ms | 183 ms | 197 ms | 571 ms |

**Cost.** An idle study beyond those reacts within one rotation, which takes 0.1 s or more per 64 studies. Meanwhile the leader does not idle.

**Limit.** The script had 249 and 252 releases on three cores of a busy machine, with no blocked event loop. Its sites spend half of their time on starting a runner for each slot and trainer, and a round has only one dataset.
Studies with open evaluations still cost each step linear time.

**Tests.** `tests/scheduling/test_many_studies.py`, and the tester's script.
