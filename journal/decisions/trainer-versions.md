# One version of a trainer per study

Three of 12 running sites edited their trainer to invert its predictions. The study completed with their scores, and `status` showed 12 of 12.
A trainer was only a name.

## What the digest covers

Only the chosen option was built. The others were rejected on these arguments.

| Option | Problem |
|---|---|
| The entry's file | Misses the model, which is usually imported |
| Every file of the directory | Sites differ in data, logs and unrelated scripts |
| The modules that a training loads | Depends on the settings, so two equal sites differ. Misses commands. |
| A version number in the policy | The mistake is precisely a forgotten update |
| Running from a copy of the code | Breaks paths relative to `__file__`, and code that an administrator has withdrawn keeps running |
| The static closure of imports and named scripts (chosen) | Misses what a library loads from a configuration. `code_files` adds those. |

The scan runs in the trainer's interpreter, which has its import path and syntax; `ast.parse` is also not reentrant in the agent's Python 3.11.7.
It takes 0.05 to 0.35 s for the examples, and 5 s for an installed package of 233 files (MONAI as the trainer). Python 3.9, 3.11 and 3.13 gave one
version. It is repeated only if the status of a file or a searched directory changes, and that check takes 0.2 ms (3 ms for MONAI).

The first version covered every script of a command, so a site that launched the common trainer through `examples/slurm` was left out. Shell scripts now do not count
if the command also names the trainer's script or module. What they run still does.

Bytes are hashed, and not syntax trees, whose dumps differ between Python versions. So a comment changes the version.

## Code that changes under a running agent

| Hole | Measure |
|---|---|
| An edit between calls | A check before each call |
| An edit during a call, before a late import | A check after it, before the checkpoint's commit. Checkpoints therefore need no new key. |
| An edit that is reverted during the call | The files' ctimes must be unchanged too. That counts as a failure, so a trainer that rewrites its own code cannot loop. |
| `preload` keeps the old module | The runner restarts after any write |
| An edit within one second, of equal size, reuses the bytecode | The agent deletes the bytecode of written files |
| The edited code crashes | The version is checked first, so no failure is charged or blocked |
| The coordinator still lists the old version | The agent reconnects to the leader. A new message for profiles would have been a second path to `SitesJoined`. |

The agent adopts the new version without a restart, so restoring a file ends the decline. A decline does not end a study, which waits as in a suspension.
In 0.5.0 the new code did not repeat the first health check; see the last sections.

## Rollout

An older version is a second entry, with `previous_version_of`, so it has its own bounds, command and blocked regions. A list of directories in one entry
was rejected, because a diagnosis would probe the wrong code. Keys of checkpoints and models use the name that the study requested, and so survive the move.

## On 12 agent processes

`tests/end_to_end/test_trainer_versions.py` edits a module while the second rung runs.

| Case | Result |
|---|---|
| 3 sites of one group edit it | The study completes. Every release is within 0.005 of the pinned code's score, `status` shows 9 and 3 of 12, and those 3 raise an alarm. |
| 3 sites of three groups do (one run, not in the suite) | No group is whole, so the study waits, and names the three. That is the rule for three absent sites. |
| All 12 do, and then add the previous version | The study waits, and then completes with the old code's scores, beside a new study with the new code's |

## A study that precedes every site

With `total_noise`, or with profiles of format 4 alone, a study could be created when no version was known. At first it then pinned none, and mixed any code.

| Option | Verdict |
|---|---|
| Pin later, when K sites have declared | Sites store terms by index, and plan digests cover them. Changing them needs a record, a message and a rule at the sites. |
| **Answer that the coordinator is not ready** | Chosen. A study with planned noise already gets that answer, and clients retry it. An explicit `trainer_version` needs no site. |

Simulated sites declare no trainers, and are exempt. So is a profile of format 1, until the first site of that dataset has reconnected.

## The scan is a prediction, and each training tests it

Five scripts of a tester (a model) showed the scan covering other files than those that ran. Each could be repaired, and was, but a scan of text will always miss some layout.
The version must stay static, so that equal sites agree before any training. So the scan stays, and what ran is compared with it.

| How to learn what ran | Verdict |
|---|---|
| `sys.modules` at the end of a function | Misses commands, subprocesses and `runpy`. On paper. |
| inotify on the code's directories | Cannot tell the slots apart, and the current version opens the same directories. On paper. |
| ptrace or seccomp | Covers every language, but is often forbidden to a service, and slows every open. On paper. |
| **An audit hook on `exec`, which a `sitecustomize` installs in every Python process** | Built. A forked training inherits the records of preloaded modules. |

A record has the path and the content's digest. Inode numbers would be cheaper, but differ on a Slurm node with its own copy. A covered file with another digest fails the training. So does a file that
is neither covered, nor in `site_files`, nor installed, nor generated. "Generated" goes by location: the temporary directory, the data directory, a hidden or `cache` directory, or one that a variable such as
`TRITON_CACHE_DIR` names in the executing process, unless a directory of the code is nearer. A rule by creation time was rejected, since a compiler's cache outlives a training, and the second training would then fail.

It is an ordinary failure, with a charge and a diagnosis, because a record can decide whether a module is imported. Most such files show in the first check, before any study.
**Still blind:** other languages, containers, `python -I`, a launcher that overwrites `PYTHONPATH` or gives it a default, and `exec` of a string. There the scan alone decides, and it now covers every candidate of an ambiguous path.

## A previous version's working directory

`v1/run.sh` says `python train.py`, and `v1/train.py` says `open("config.yaml")`. In the policy's directory both get the new version's file.

| Option | Verdict |
|---|---|
| Resolve them as the training does, so that the entry gets another version | Safe, but the documented update then serves nothing |
| Run in `v1/` | Breaks every relative path of data |
| A mount namespace | Needs privileges that the service lacks |
| **Run among links: covered files lead to the copy, and all else to the policy's directory** | Built. It is used only if a relative path or a pattern reaches a copied file, so other entries run as before. |

The copy's place is inferred from the two entries' paths, so entries that were written for 0.5.0 need no edit. Relative paths may leave the directory by two levels.
An absolute path still reaches the new version, so the hook also logs the opening of files with the names of the copy's, and the use of an original fails the training.
A container that mounts the working directory sees dangling links, and fails its check.

## Changed code is checked

The health record names the version that passed. Any other version is suspended until it is checked, and is withdrawn from the site's profile if it fails. The record changes only
when a check passes, so restoring the files after a failed check serves at once. The regions that the probes of the bounds found belong to the version, and the next passed check replaces them.
Requiring a restart was rejected, as the manual promises that restored files serve again. A first version checked only in idle slots, which [a busy site never has](../bugs/trainers/busy-site-never-checks.md).

## Launchers

`torchrun train.py` and `chest-train config.py` have one form, but the first package is a library and the second is [the trainer](../bugs/trainers/launcher-hides-trainer.md).

| Option | Verdict |
|---|---|
| Cover every installed program of a command | Sites would need one build of PyTorch, and every `torchrun` version would change. On paper. |
| Decide whether the Python file is a script or a configuration | A guess that fails silently. On paper. |
| Take the last word that `PATH` has for the program | `-p batch` and `chest-train test` name programs of `/usr/bin`. On paper. |
| A `launcher` key in the policy | Existing policies would stay wrong. |
| **A list of launchers, and scripts that execute their arguments** | Built. An unlisted installed launcher counts as the trainer, so sites that differ in it decline visibly. |

An installed program that only a script names is still a library, since scripts also call `pip`, `wandb` and `aws`.

## What these changes cost

`experiments/trainer_overhead.py` with PyTorch 2.13 on CPU, alternating with `75836ae2` on a shared machine: a preloaded call took 0.144, 0.139 and 0.135 s before, and 0.133, 0.132 and 0.130 s after. With the later fixes, it took 0.147, 0.139 and 0.136 s against 0.124, 0.144 and 0.145 s. On 849630f26, which also logs executed text, it took 0.114, 0.121 and 0.138 s against 0.127, 0.137 and 0.132 s. The differences are noise. On 0936540dd, without alternation, it took 0.158, 0.153 and 0.122 s.
The first check also passed with `torch.compile`, `torch.fx`, a spawned `DataLoader` worker and `torchrun`, so their generated modules need no listing.
