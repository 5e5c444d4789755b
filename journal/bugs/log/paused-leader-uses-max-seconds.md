# A pause of the only replica counted towards `max_seconds`

**Found by** an independent tester of the core (a model), also in 0.5.0. After SIGSTOP and SIGCONT, a study ended with 7 trials and no confirmation, instead of 46 and a confirmed result.

**Cause.** Only a new term or a jump of the log's time marked [time without a leader](leaderless-time-counts.md). A single replica keeps its term through a pause, and its clocks run on.

**Fix.** More than 5 s between two steps of the leader is logged as time without a leader. A shorter pause still counts, since a step of a loaded leader can take seconds while the sites train.

**Test.** `test_a_pause_of_the_leader_is_no_running_time`.
