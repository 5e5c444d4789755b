# A worker that died during its result blocked its caller

An independent tester (a model) found it by reading the code. The parent kept the result pipe's write end open, so the executor waited forever for the
rest of the result.

**Fix.** The parent closes its copy once the worker has started. **Cost.** That uses a private attribute of the executor.

**Test.** `test_a_worker_that_dies_during_its_result_is_replaced`.
