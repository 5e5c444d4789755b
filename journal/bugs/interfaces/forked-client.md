# A forked `Client` hung

Found by an independent tester of the clients (a model). A `multiprocessing` worker inherits the client, but not its thread, so no call returned.

A call from another process now raises `RuntimeError`.

Test: `test_a_client_of_another_process_raises_instead_of_waiting`.
