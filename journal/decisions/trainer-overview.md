# The agent's rules for processes, checkpoints and failures at 0.5.0

[Processes](trainer-processes.md), [failures](trainer-failures.md) and [outages](trainer-outages.md) have the reasons. The [manual](../../docs/how-to-write-a-trainer.md) has what a trainer's author needs.

## Processes and checkpoints

Each training is a new process. NumPy, SciPy, pandas, scikit-learn, PyTorch and torchvision are imported once per slot, and again after a crash. That
requires that the trainer's module imports them, and sets no environment variable. Put such variables in the policy's `environment`.
Lightning, TorchMetrics and MONAI are too, if a test shows that their import leaves no thread, process, open file or unknown random generator. They are
imported in every training, which takes a second or two, if the trainer configures logging or one of their CUDA variables before it imports them.
A training's threads, exit handlers and finalizers finish before its result counts. It skips the unloading of the preloaded libraries, unless it has loaded
another native library or leaves a file open for writing.

A function may start further ranks from `sys.argv`, as Lightning does with several devices. Each rank calls it with the same arguments. Only the first rank's result counts,
so it must cover all validation records.

When a training ends or is no longer needed, every process that it started gets SIGTERM, and SIGKILL after `stop_grace_seconds`.
After the agent was killed, the next agent stops any that remain, which it finds by `BLINDTUNE_RUNNER_ID` in their environment.
A trainer must itself stop what a daemon runs for it, such as a container or a batch job.

A training gets a copy of the checkpoint, which counts only if the training succeeds. A running trial therefore needs twice the checkpoint's size.
The copy keeps the mtimes, and the order of the newest 64 ctimes if the file system resolves 20 ms. A checkpoint is deleted when its trial ends, but
a confirmation's stays until the study ends with another winner.

The agent hashes the checkpoint before and after each call. A trial trains again from epoch 0 in these cases:

- A file of its checkpoint is missing or has changed.
- The trainer's `function`, `command` or `environment` has changed.
- A call wrote nothing, unless the health checks' calls of that kind (from epoch 0, or resumed) never wrote either.

A trainer that keeps its state elsewhere must reset it whenever `completed_epochs` is 0, and should write to the checkpoint in every call.
Whether it saves must not depend on the validation records.

## Failures

A diverged training is not a failure. To hide it, the agent reports it after a duration drawn from the successful trainings.

| Result | Score | Later rungs of the trial |
|---|---|---|
| NaN, `FloatingPointError`, `OverflowError`, or only NaN predictions | The worst | They get the same score and such a duration, without a call of the trainer. There is no model. |
| Some NaN predictions | Each NaN is the worst prediction for its own record, so that no record moves the score by more than it is charged for. From half of them on, the training counts as diverged. | They resume from the checkpoint. After NaN for 60% of the records, their scores stay 60% of the range away from the best. |

Before the agent offers a new or changed trainer entry, it trains one epoch and resumes for a second, with an empty `study_name`. One of up to 8 configurations
must work, and none may give invalid predictions. The working one becomes the daily *health check*. The agent also tries each numeric setting's bounds, and blocks
those that fail. Earlier blocks stay.

| Event | What the agent does |
|---|---|
| A crash, a non-zero exit or a timeout | It keeps the charge, and trains the health check's first epoch. If that works, it retries once, and declines the evaluation after a second failure. It runs the whole check later. |
| The retry fails, and so does the health check | It makes a last attempt after the suspension, if the budget and the study's share allow a second charge. That attempt runs alone, after the other slots have finished. |
| The last attempt fails, and so does the health check | It raises an alarm, and blocks the settings within 1/16 of each range around that trial. It runs no probes, which would break the device again. |
| It was killed during a training | It runs the health check after its next start. |
| The health check fails | It suspends the trainer until a check passes, for 5 s at first and up to an hour. It declines new evaluations meanwhile. Those that it had accepted wait, also across a restart, and keep their one retry. A diagnosis that was running starts again once. |
| A failure that it can reproduce | It trains about three variants per setting to find the cause. It raises an alarm and blocks that region, in steps of 1/16 of the policy's range. |
| `max_failed_trainings` failures, timeouts included | It blocks the whole trainer, which studies treat as a suspension. A tenth of them raise an alarm. The failures of one suspension count as one. |
| A 13th region after the first check | It blocks the whole trainer. |

After the first check, these trainings use idle slots, and one slot between evaluations if studies wait for them. Until a failure is diagnosed, other trainings wait if they have a numeric setting in the same
sixteenth of its range. With 13 undiagnosed failures, all of that trainer's trainings wait.

A trainer's output never enters the agent's log. `failed-trainings/` has the last 64 KiB of each of the last 20 failures.
