# Leaks and faults that the agent does not remove

Five limits had only been documented: durations, failures, trusted suppliers, untrusted suppliers and cheating sites. Each got an attempt and an argument. **None is fixed**, and each has an expected failure.
Most of the proofs below bound what a fix costs, and [do not exclude one](review-of-impossibility-arguments.md).
The numbers are single runs of `experiments/record_side_channels.py`, with the production back end and scorer, unless a row names another source.

## Durations, hangs and failures that depend on a record

A trainer is slow, hangs or raises if `x` exceeds one record's value and `y` is in a narrow band, which the probes of the bounds miss. The coordinator bisects `x` in 14 evaluations.

| Remedy | Slow or hanging: the error | Raising: the error | Cost |
|---|---|---|---|
| None | 2.3e-5, with no alarm | 0.056, with an alarm | |
| Report at a fixed time, with the worst score unless the trainer has returned | 2.3e-5, now read from totals with a noise of 0.2 | 0.056 | Every training takes its worst-case time |
| Let a closed evaluation's training run until it ends or times out, so that a hang is a failure (emulated in the driver, one slot) | Hanging: 0.056, with 2 charges. Slow: 2.3e-5, with none | As without it | A pruned or cancelled training keeps its slot, for up to `timeout_seconds` |
| Charge and count each cancelled training as a failure (computed) | The same: the attack cancels 6 trainings, of 200 allowed, for a rho of 3e-6 each | The same | Honest cancellations would block every trainer in the end |
| The fixed time, charged at its true sensitivity of the whole range (computed) | Within P2 | Within P2 | One value at the noise floor costs a rho of 13, of a lifelong 0.185. About 300,000 values, as in the reference campaign, would have a mean's noise of 4 instead of 0.002. |
| The same, with one training per block of 1/16 of the records (computed) | Within P2 | Within P2 | 16 times the training, and a noise of 0.25 |

The third and fourth rows would pass `test_a_hang_is_charged_however_early_it_is_cancelled`, and hide no delay that ends before the timeout. They were rejected for that reason.

**Proof.** The agent sees a trainer only as a process that reads the validation records, and that returns a score or not. Take two sets of records that differ in one, on which it returns s and never returns.
If the site contributes only in the first case, the coordinator tells them apart with certainty, and no finite epsilon holds. Otherwise it contributes some value d in the second case, which cannot depend on s.
One of s = 0 and s = 1 is at least half the range from d, so the sensitivity is at least 1/2 instead of 1 / `validation_records`: 1,000 times the noise at 2,000 records. A failure is the same case. A finite delay is too, unless the site always waits for the longest one.

So the remedy must restrict the trainer: training without access to the validation records, and a second entry point that scores them in blocks at fixed times, as for an untrusted model.
That is a new trainer interface, and was not built. Its blocks would have the last row's noise, unless the scoring is trusted to end in time.

## A trusted supplier singles out a site

| Remedy | Result (from [shared models](shared-models.md#the-noise-that-this-leaves)) |
|---|---|
| Charge every model as an untrusted one | P0 holds. At 12 sites, tuning with 30 values has a noise of 0.13 instead of 0.017, so no joint study works. A site can already choose this. |
| Refuse a model that is constant on the site's records | The inverted model passes, and the refusal depends on the records |

**Proof.** Let a model be honest at the target, and score a known value elsewhere. The target sees an honest model, and each other site one that does not suit its data, as honest models also do. So no site can treat it differently.
An estimate of the mean of n sites with the standard error e is then one of the target's score with the error n e. P0 therefore needs e >= 0.1 / n over all releases of a consortium's life together, and e >= 0.1 sqrt(N) / n for each of N values.
At 12 sites and 30 values that is 0.046, with the whole budget and before the inverted model doubles it. Any smaller noise rests on trust in whoever shapes the weights.

## An untrusted supplier learns a mean over records

**Proof.** The same model can score any function of a record at the target, so its release is that function's mean, with the release's noise. A smaller leak is a larger noise on every honest model too,
and no leak is no result. `exposure_budget` already sets that ratio, and the default gives P0's bound.

Its weights can also load what the site's processes share. The attempt gave each block the lowest CPU priority, beside trainings of 1 s on the same core:

| Priority of a block | Longest training: honest weights; one record spins | The honest model's AUC |
|---|---|---|
| As now | 1.62 s; 2.22 s | 0.777 |
| `nice` 19 | 1.56 s; 2.17 s | 0.777 |
| 19 for the block's scheduling group | 1.50 s; 1.40 s | 0.000: all 16 blocks timed out |

`nice` did nothing, because each call has its own session, and Linux shares the CPU between sessions first. The priority that hides the record starves honest blocks, and so gives wrong totals whenever a site is busy.
It would not cover memory, disks or a GPU either. Those need resources that the host reserves for the scorer, which an unprivileged agent cannot arrange.

**Memory and disk: a failed attempt** (`experiments/untrusted_resource_guard.patch`, which has its tests and its measurement). A guard failed the block once the host has less than 1 GiB of either free, or less than half of what a small host had at first.
The measurement leaves 256 MiB above the reserve, and one record asks for 1,024 MiB, in steps of 16:

| Used, in MiB | Without the guard | With it, three runs |
|---|---|---|
| Memory | 1,024 | 224, 208, 1,024 |
| 64 files | 1,024 | 320, 368, 320 |

Other programs shared that host, and move what the guard measures, which is the likely cause of the third run. Resource limits lost on paper: they apply per process and per file, and count address space that CUDA and thread pools never touch.
A limit from the template's use would fail honest models whose outputs are larger, and so give wrong totals. Use above the reserve still evicts caches and slows trainings, one `fallocate` outruns the poll of 20 ms, and a GPU is not covered.

**Why it was reverted.** A tester (a model) showed that a killed block leaves its temporary files, so the host stays below the reserve and every later block fails too. One record then moved 15 of 16 blocks, and a model of 0.9 scored 0.68.
That breaks the sensitivity of 1/16 on which the charge rests, which is worse than the leak that it narrowed. Any measure of the whole host couples the blocks, also through other slots. The wrong guess was that a block's use ends with its processes.

Those files coupled the blocks without the guard too, which [is fixed](../bugs/models/block-leaves-temporary-files.md). A guard on a block's own processes and `TMPDIR` would no longer couple them, but it needs a limit, and was not built.
Any use below that limit still competes with the site's other processes, and a limit that no other process notices would fail honest models. The CPU's measurement above is that case.

## A cheating site shifts a total

**Proof for a shift within the site's own range.** A site that submits a false score sends exactly what an honest site with that score sends. So it can move a mean of n sites by 1 / n of the range, plus a plausible noise, under any protocol.
A fault that precedes the checksum and stays in that range is the same case.

A larger shift needs a proof that each masked value is in range. `experiments/range_proof_cost.py` measures the Rust crate `bulletproofs` at 32 bits, in three runs:

| | One value | 240 sites at 2,200 releases a second |
|---|---|---|
| Proving | 7.1 to 8.0 ms | 16 cores at every site |
| Verifying | 2.0 to 2.6 ms | 1,050 cores at the leader |
| Size | 640 bytes instead of 8 | 11 Mbit/s on a link of 2 |

Aggregated proofs would be smaller, and batches cheaper to verify, but the proving time stays linear in the values. Binding the proofs to the masked vector would be a protocol of our own, and the only Python binding that was tried ends at Python 3.10.
Checking each group's sum instead would release values with too little noise for P2.

## Tests

`test_a_hang_is_charged_however_early_it_is_cancelled`, `test_one_record_does_not_decide_whether_a_site_reports`, `tests/shared_models/test_supplier_leaks.py`,
and `test_a_cheating_site_shifts_a_total_by_no_more_than_its_own_range`.
