# Trainer processes and checkpoints

Real trainers met several kinds of fault at `cf0e848`. Most had one cause: the runner imported the trainer once,
forked for each training, and ended the child with `os._exit`. `tests/site/test_trainer_faults.py`, run against
that commit:

| Trainer | At `cf0e848` |
|---|---|
| Stores an absolute path in its checkpoint | Resumed in 0 of 2 promotions |
| Saves from a thread, an exit handler and an unclosed file | All three lost |
| Unseeded `numpy.random`; module-level `default_rng()` or `random.Random()` | 1 distinct value in 4 trainings, each |
| Starts a thread pool at import | Every training hangs |
| Cancels its job in a SIGTERM handler | The handler never runs |
| Prints 20 MB | 20 MB on disk |

## What to import before the fork

Times are for one epoch of the digits trainer (`benchmarks/site_agent.py`), on a shared machine.

| Option | Seconds | Verdict |
|---|---|---|
| The trainer's module, and `os._exit` (`cf0e848`) | 0.071, 0.073, 0.075 | The faults above |
| Nothing | 1.44 to 1.57 (journal/decisions/site-agent.md) | Right, but 600 CPU-seconds for the digits tutorial |
| The module, if a scan finds no threads, descriptors or generators | Not built | No scan sees a value that was drawn at import, such as a model's initial weights |
| The module, with a normal exit (`preload = true`) | 0.181, 0.196, 0.200 | Kept as an option, for modules that load data |
| Only known libraries that the module imports | 0.215, 0.183, 0.193 | Default |

The first training reports which modules of six libraries its import loaded, and the runner imports those. Other
libraries are excluded, because any of them may keep a generator at module level. The child reseeds NumPy and PyTorch
before it imports the trainer, so a seed that the module sets still holds. A module that changes the environment at
import gets no preloading, since `OMP_NUM_THREADS` would come too late.

The normal exit costs most of the 0.12 s that were lost. Leaking the libraries' namespaces, so that the exit frees less, gave
0.151 to 0.177 s against 0.177 to 0.197 s. That did not justify a call into the C API.

## Stopping

`torchrun` puts its workers in sessions of their own, and a daemon's parent has ended, so neither a process group nor
a walk from the child finds everything. The runner is a subreaper, and reads `/proc` only if it still has a child.
Cgroups would be exact, but need a delegation that a site may not have.

With real PyTorch on CPU and `examples/pytorch`, default policy values, rungs of 1, 3 and 9 epochs, a cancelled
training, and then a tenth epoch:

| Trainer | AUC by rung | Adam's step count at epoch 10 | Processes at the cancellation | Left | Time to stop |
|---|---|---|---|---|---|
| Function, 2 DataLoader workers | 0.774, 0.873, 0.959 | 200 of 200 | 3 | 0 | 0.1 s |
| `torchrun`, 2 ranks with 2 workers each | 0.726, 0.827, 0.924 | 100 of 100 | 7 | 0 | 1.0 s |

A module with parallel tensor work at import ran three trainings, with three different `torch.rand` values.

## Imports during a training

An optimizer imports `torch._dynamo` when it is created, after the trainer's import had been listed. The list is now written after the
training. One epoch of `examples/pytorch` with PyTorch 2.13.0 took 1.59 to 2.55 s (median 1.77), and takes 0.51 to 1.30 s (median 0.61), with
equal scores, in three alternating runs of four trainings on shared cores. PyTorch's other lazy modules stay excluded as a precaution, since
those of `torch.compile` manage a pool of processes; for an Adam step they took under 6 ms.

## Slurm

The example had only met mocks, and Slurm 22.05 showed five faults. The script now stages each job in a private shared directory.

| Fault | Fix | On Slurm 22.05.8, one node |
|---|---|---|
| A requeued job resumed from its own partial checkpoint | The batch script restores the checkpoint at each start | 3 epochs after `scontrol requeue` |
| The output was in the policy directory, readable by all | It is in the job's directory, and then goes to the agent | Mode 600, and no file left |
| A failed `squeue` counted as an end | Only a successful listing does | With the controller down for 25 s, one job finished and another was cancelled afterwards |
| `sbatch --wait` turned 11 s into 42 | A poll each second | 14.4 s |
| The ledger and secrets were on the shared file system | Only the job's files are | |

`--no-requeue` would save a copy, but makes each preemption a charged failure. A policy key for a second directory would save two copies
of the checkpoint, but adds an option, and moves across file systems in the agent. The test had no real network file system.

## A 500 MB checkpoint

| Option | Copied per resumed rung | Peak | After a cancellation or a crash |
|---|---|---|---|
| Train in place | 0 | 500 MB | The trial may have to start from epoch 0 |
| Hard links | 0 | 500 MB | The same: `torch.save` truncates the shared inode |
| Copy to a fixed path, rename on success | 500 MB, measured | 1,001 MB, measured | The last rung is intact |

A trainer may overwrite any byte, so without reflinks one copy is the minimum. It took about 0.6 s on ext4. The commit,
and keeping a winner, are renames. `FICLONE` is tried first, but no file system with reflinks was at hand to measure it. The
fixed path adds one hazard: a killed agent's training may still be in its grace period when the next agent starts. The
runner holds a lock in the trial's directory against that.
