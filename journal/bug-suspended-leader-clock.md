# The log's time fell behind in a suspension

Found by an independent tester of the core (a model). After the leader's machine was suspended for 70 s, a new study was dated
70 s early, and reached `max_seconds` at the next term.

Linux's monotonic clock omits a suspension. The term's clock and the sites' offsets now use `CLOCK_BOOTTIME`. A hypervisor's pause can stop that clock
too; the comparison with other machines then corrects only a lag above 60 s, once most have reconnected.

Test: `test_the_log_time_includes_a_suspension_of_the_machine`.
