# Where a trainer call's overhead goes

The goal is 0.2 s a call, by default, without state that trials share. Nothing here is in the product yet: `experiments/trainer_call_overhead.patch` has the prototype.

`experiments/trainer_overhead.py` runs a tiny model through a real slot on one core, with PyTorch 2.13.0 for CPUs, Lightning 2.6.6 and MONAI 1.6.2. Overhead is the call
minus a repeated fit. A run is the median of calls 3 to 6. Totals are the range of three runs, and the parts are from one of them, in seconds.

| Trainer | Variant | Start | Imports | First use | Exit and commit | Total |
|---|---|---|---|---|---|---|
| PyTorch | Today | 0.036 | 0 | 0.023 | 0.453 | 0.50 to 0.52 |
| | Short exit alone | 0.036 | 0 | 0.024 | 0.085 | 0.14 |
| | The patch | 0.035 | 0 | 0.023 | 0.080 | 0.13 to 0.14 |
| Lightning and MONAI | Today | 0.012 | 4.16 | 0.017 | 1.28 | 5.3 to 5.9 |
| | Short exit alone (one earlier run, on two cores) | 0.094 | 4.06 | 0.018 | 0.67 | 4.8 |
| | Preloading alone | 0.042 | 0 | 0.040 | 0.414 | 0.49 to 0.50 |
| | Both | 0.042 | 0 | 0.039 | 0.085 | 0.15 to 0.17 |
| | The patch | 0.039 | 0 | 0.039 | 0.089 | 0.16 to 0.19 |

The variants alternated, except the patch, which is "both" with the correction below and ran afterwards.

**The exit is 88% of PyTorch's overhead.** Presumably the interpreter's unloading of the preloaded modules copies their pages. The short exit joins threads, runs exit handlers,
flushes files, collects only the modules that the training imported, and calls `os._exit`. Its first version collected before it flushed, and lost an unclosed file's content, which
`test_threads_exit_handlers_and_open_files_finish_before_the_commit` caught. The patch passes `test_trainer_faults.py`, `test_subprocess_backend.py` and `test_stale_runner.py`.

**Adding Lightning and MONAI to the preloaded libraries gained nothing at first.** Lightning sets `PYTORCH_NVML_BASED_CUDA_CHECK` at import and MONAI sets `CUBLAS_WORKSPACE_CONFIG`,
and any change of the environment turns preloading off. The patch exempts both variables.

**A wrong reading:** the start first took 0.09 s. The benchmark created directories beside the trainer, and each new entry there repeats the scan of [its code](trainer-versions.md).
A trainer that creates files in the policy's directory pays that too.

Before the patch can land:

- The short exit uses two private functions, and skips C `atexit` handlers and the finalizers of objects that only a preloaded module holds, such as an unclosed HDF5 file. Test those.
- A trainer that sets one of the two variables itself, before its imports, needs preloading off. Compare with the values that the library alone sets.
- MONAI's `Randomizable.R` is a generator that its import creates, so **with the patch all trials share its stream**. Each fork must reseed it, and Lightning needs the same review.
- Nothing was measured with CUDA, whose context each call creates anew.
