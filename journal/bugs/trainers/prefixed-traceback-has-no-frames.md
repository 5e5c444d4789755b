# The traceback of a `torch.distributed` trainer had no frames

**Found by** an independent tester of the connectors (a model). `site tracebacks` had only the exit code.

**Cause.** PyTorch starts each line of a traceback with `[rank0]: `, and a frame had to match its whole line.

**Fix.** Whatever precedes the traceback's heading on its line is removed from the following lines. Each frame is still confirmed against its source file.

**Test.** `test_a_launcher_s_prefix_hides_no_frame`.
