# A killed gateway worker ended its replica

Found by an independent tester of the core (a model), with SIGKILL at 100 sites. Only a worker that hung was replaced.

**Fix.** A worker that a signal has ended is replaced too. One that exits with an error of its own still ends the replica, since it would
probably fail again.

The same tester showed that a replacement loaded the kit on disk. Between `kit install` and the restart that is the next roster's, and an added
site then ended the replica with an `IndexError`. A worker now gets the replica's roster in shared memory. The first version passed it as an
argument of the process, and a tester (a model) blocked the replica for good by killing a worker before it had read that pipe.

**Test.** `test_a_killed_gateway_worker_is_replaced_with_the_running_roster` and
`test_a_gateway_worker_gets_no_roster_through_its_start_pipe`.
