# Where a trainer call's overhead goes

The goal is 0.2 s a call, by default, without state that trials share. PyTorch on a CPU meets it. So do Lightning and MONAI, which are [preloaded after a test](#a-test-of-the-import), unless the machine is overloaded.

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
| | Both, and preloading the frameworks | 0.064 | 0 | 0.045 | 0.128 | 0.21 to 0.24 |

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
Importing the 2,250 modules that the runner preloads for them called neither `torch.cuda.is_available` nor `device_count` in the build for CPUs.

A first patch added the frameworks to the preloaded libraries. Each fork already reseeds MONAI's `Randomizable.R`, for `preload = true`, and SymPy's two generators, which trials had shared. It was not adopted, for three reasons:

- MONAI's modules import over 40 optional packages if they are installed, among them CuPy, TensorRT, OpenCV and MLflow, and MONAI initializes NVML. Their threads, generators and CUDA state cannot be reviewed once for all sites.
- Lightning's import reads the root logger, so a trainer that calls `logging.basicConfig` first would get another log file.
- The runner would have both variables, so a trainer's `os.environ.setdefault` before its imports would do nothing.

## A test of the import

The runner now imports the frameworks in a disposable fork first. It preloads them only if that leaves no thread, process, descriptor, shared memory, temporary path, changed variable,
or Python or NumPy generator that the forks do not reseed. A training lists no framework if, at its import, the root logger has a new handler or the framework's own variable has changed.
Either failure gives the former 1.7 s, with PyTorch still preloaded.

| Option | Result |
|---|---|
| A list of reviewed optional packages | Not built. With 11 common extras installed, MONAI imports 27 packages, and most sites would miss the list |
| Count the threads after the import | Refused every site with OpenCV, whose own OpenBLAS starts a pool. It stops that for a fork, so threads are now counted **after one** |
| Refuse any changed variable | OpenCV sets `LD_LIBRARY_PATH`. That had turned off all preloading wherever MONAI found OpenCV. It and OpenCV's two Qt variables are exempt now |
| Put the test beside the listing of modules | Four tests of the full exit failed: the audit hook kept `ctypes` alive, and its objects were not finalized. It is in `preloader.py` |

Two runs each gave 0.25 and 0.19 s with the libraries above, and 0.23 and 0.24 s with OpenCV, scikit-image, NiBabel, pydicom, Matplotlib, TensorBoard and Ignite too. The load average was about 27 on
32 cores. The start takes 0.05 to 0.07 s, first use 0.04 s, and the exit with the checkpoint's commit 0.10 to 0.16 s.

**Checks:** In the second environment, a seeded MONAI U-Net under Lightning, with two loader workers, had the same weights and variables in five preloaded calls as in a new interpreter. Unseeded draws of MONAI,
PyTorch and NumPy differed in every call, and no call saw an earlier one's seed or precision setting. **Nothing ran with CUDA.** An initialized driver has open devices and threads, so the test should refuse it. The test
cannot see a generator in native code that is seeded from entropy at import. Trainings would then share its stream, though none would affect another.

**Wrong readings:** The start first took 0.09 s. The benchmark created directories beside the trainer, and each new entry there repeats the scan of [its code](trainer-versions.md).
The imports once took 19 s, because the libraries were installed without bytecode.

## Measured again

At about 116ac18f, three alternating runs on one core, at a load average near 50: PyTorch 0.097 to 0.103 s, Lightning 0.126 to 0.132 s, and Lightning with MONAI 0.144 to 0.173 s. All meet the goal.
