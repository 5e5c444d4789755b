# A replica on a slow link never caught up

Found by an independent tester of the core (a model). At 1.5 Mbit/s, a page of 4 MiB exceeded its timeout of 20 s at every attempt.

After a failure a replica asks for one entry, and doubles the count while pages arrive quickly. One entry must still arrive within 20 s.

Test: `test_a_replica_catches_up_although_a_full_page_times_out`.
