# Where a trainer call's overhead goes

The goal is 0.2 s a call, by default, without state that trials share. PyTorch on a CPU meets it. Lightning with MONAI does not, because preloading them could not be shown to be safe.

`experiments/trainer_overhead.py` runs a tiny model through a real slot on one core of a busy machine, with PyTorch 2.13.0 for CPUs, Lightning, MONAI, h5py, pandas and scikit-learn. Overhead is the call
minus a repeated fit. A run is the median of calls 3 to 6, and the variants alternated. Totals are the range of three runs, and the parts are from one of them, in seconds.

| Trainer | Variant | Start | Imports | First use | Exit and commit | Total |
|---|---|---|---|---|---|---|
| PyTorch | Before | 0.036 | 0 | 0.023 | 0.374 | 0.41 to 0.44 |
| | **Short exit** | 0.037 | 0 | 0.022 | 0.092 | 0.14 to 0.15 |
| Lightning and MONAI | Before | 0.018 | 6.37 | 0.022 | 1.81 | 8.0 to 9.1 |
| | Short exit alone | 0.017 | 6.94 | 0.022 | 2.44 | 7.5 to 9.4 |
| | Two variables alone | 0.045 | 0.87 | 0.026 | 0.75 | 1.6 to 1.7 |
| | **Both** | 0.058 | 0.80 | 0.027 | 0.84 | 1.7 |
| | Both, and `experiments/trainer_call_overhead.patch` | 0.064 | 0 | 0.045 | 0.128 | 0.21 to 0.24 |

One run each of "short exit alone" and "both" replaced a run of an earlier version, on another core. A first series for PyTorch gave 0.41 to 0.46 s against 0.16 to 0.17 s.

## The short exit

Most of PyTorch's overhead was the unloading of the preloaded libraries, in about equal parts by the interpreter and by C exit handlers.

| Option | Result |
|---|---|
| Imitate the interpreter's exit, and call `os._exit` | 0.13 to 0.14 s. It needs two private functions, and loses what C exit handlers write, such as an unclosed HDF5 file. |
| The same, with the C library's `exit` | On a contended core that call took 0.42 to 0.75 s, the full exit 0.84 to 1.09 s, and `os._exit` 0.01 to 0.03 s. |
| Register a C exit handler at the fork, which skips the earlier ones | Not built. It needs a callback into a partly finalized interpreter. |
| **Let the interpreter exit, and stop where only the runner's modules remain** | The table above |

The exit continues in full after a failure, with `preload = true`, or if the training has loaded a native library, has replaced `sys.stdout` or `sys.stderr`, or leaves a writable descriptor or an object with a finalizer.
A training on a GPU should therefore get the full exit, through its device descriptors. What is skipped are the preloaded libraries' own finalizers and C exit handlers, when none of them has a file open for writing.

The comparison with a new interpreter found [an older loss of data](../bugs/trainers/frozen-library-objects.md). Its fix probably explains why "short exit alone" has a slower exit, by up to 0.6 s, where nothing is preloaded.
Three harmless leftovers had to be exempted. A `DataLoader` with workers leaves a deleted file and PyTorch's `StorageWeakRef`. TorchMetrics leaves generators that have not started, which made "both" take 2.4 s.

**Checks:** The exit's cases in `tests/site/test_trainer_exit.py` also hold under Python 3.9, 3.12 and 3.13. With the real libraries, a seeded model, an unclosed HDF5 file and the environment were
identical to a new interpreter's, and unseeded draws differed in every call. Nothing ran with CUDA.

## Lightning and MONAI

Lightning sets `PYTORCH_NVML_BASED_CUDA_CHECK` at import and MONAI sets `CUBLAS_WORKSPACE_CONFIG`, and any change of the environment turned all preloading off. Both variables are now exempt, so PyTorch is preloaded.
The two frameworks are still imported in each training, and set their variables there. Importing the 2,250 modules that the runner preloads for them called neither `torch.cuda.is_available` nor `device_count` in the build for CPUs.

The patch preloads the frameworks too. Each fork already reseeds MONAI's `Randomizable.R`, for `preload = true`, and SymPy's two generators, which trials had shared. These obstacles remain:

- MONAI's modules import over 40 optional packages if they are installed, among them CuPy, TensorRT, OpenCV and MLflow, and MONAI initializes NVML. Their threads, generators and CUDA state cannot be reviewed once for all sites.
- Lightning's import reads the root logger, so a trainer that calls `logging.basicConfig` first would get another log file.
- The runner would have both variables, so a trainer's `os.environ.setdefault` before its imports would do nothing.

The next step is to import the frameworks in a disposable fork, and preload them only if that loads reviewed packages alone and leaves no thread or descriptor. It needs a test on a GPU.

**Wrong readings:** The start first took 0.09 s. The benchmark created directories beside the trainer, and each new entry there repeats the scan of [its code](trainer-versions.md).
The imports once took 19 s, because the libraries were installed without bytecode.
