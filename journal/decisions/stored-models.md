# Stored models: one table, self-describing models, one reconciliation

## Problem

At `24c7cdb`, a study's end was in three files (`study.json`, its copies in `study-ends/`, and `deferred-ends/`), and its models in five lists of
`study.json`. That file lived on the models' file system, so a restore or a late mount replaced the list of models and the winner together. Each repair
was a merge rule, and most of [the bugs of this area](../bugs/models/) came from one. Six known issues were open, and two were called impossible.

## Design

| Part | Holds | Why a restore cannot mislead it |
|---|---|---|
| `study-table/`, beside the ledger | Per study, the training time, and the latest result with its log position | The later of two results wins. The ledger's state has every study's last end, so a lost or old table catches up, also in the export |
| `studies/KEY/NAME/` and `NAME.model.json` | One model, with its digests, local scores and the log position at which its training was requested | There is no list. Any subset of any backups is a valid store |
| `reconcile_models` | Nothing | It derives the model to export, the winner to train and the models to delete |

A model is deleted only if its log position is below that of a result that it lost. At an end a study has no open trial, so an extension's confirmations
always have a later position, and a restored log has a higher roster version. This is the proof that `end_count` [could not give](../bugs/models/missing-study-record.md).
It also makes it safe to apply the ledger's last end, which [had been rejected](../bugs/models/restored-record-former-winner.md). Damage is not stored either: a
model that matches its digests again simply ranks first again.

The second impossibility was that a mount point and a restored directory leave the same files. They no longer do: the store has a marker, so an
*empty* `studies/` is unmounted and gets no write, while a missing or older one gets its winners trained again.

## Options, all decided on paper

| Option | Why not |
|---|---|
| Rows of models in the table, with tombstones | A restored table lacks later models, so they would have to describe themselves anyway |
| A random token per end, which each model records | Needs a chain of tokens, and a lost table breaks it. The log already has an order |
| Trial ids below the end's `trial_limit` | A restored log reuses ids |
| The table inside `ledger.sqlite` | A damaged or lost ledger would prevent the export, and an old one would export a former winner |
| The table as its own SQLite file | One damaged page loses every study. A file per row reuses the checksum code, and reads without a lock |
| `NAME/{model.json, checkpoint/}`, committed by one rename | The conversion would move every stored model, and break the `model_path` that sites have noted |
| Retrain every model of format 3, to get a digest | Discards confirmed models, and fails if the trainer is gone |

The export converts formats 3 and 4 in memory with the agent's reader, because a standby site never starts its agent, and a backup can be read-only.
That replaces `complete_record_in_memory`.

## What each change gains

| Change | Known issue closed |
|---|---|
| The result is outside `studies/`, and the marker | The winner of a study without a record is trained |
| Log positions | Losing models are deleted after a mount or restore |
| A model of format 3 that has grown is hashed again | Its later damage is detected |
| The runner restarts its rungs after `CheckpointLostError` | One call per rung after a flipped bit |

Two issues remain as one limit. Format 3 has no digest and no size, so a damaged model and an intact one with those bytes are the same input. So are
a partly and a fully restored one, and the site then prefers its verified replacement.

The restart was earlier rejected because the discarded hash is outside the measured time. But the training from epoch 0 already showed that the trial had a
checkpoint, so it reveals nothing new. A second loss in one evaluation makes one call from epoch 0, as a skipped save does, since it could otherwise loop.

## Numbers

The code did **not** get smaller, which was a goal. It has 1,332 lines, against 1,129 and about 100 in the service, command and back end. The conversion grew from 116 to 297
lines, as it now has the old formats' structs. The rest has 1,035 against about 1,110, and includes the result's status, the marker and the catch-up. The decisions are in 79 lines.

`test_model_histories.py` runs the production keeper on real files, for 30 seeds of 40 steps in about 30 s of CPU, and sweeps a crash over every write.
`BLINDTUNE_HISTORY_COUNT=1000` passes. It and one scripted history catch 17 of 17 mutations; the first version missed three, on restored logs and ledgers.
It simulates no loss of unsynced data, which `test_checkpoint_interruptions.py` does for keeping a model.

It found three mistakes in the first version of this design:

- An empty `studies/` counted as new if no row had a training. After a damaged row, winners were trained onto the mount point. Now any row file counts.
- A repeated copy compared only listings, and so deleted the intact checkpoint of a model that was damaged at its size.
- A crash between the creation of `studies/` and that of its marker left it unmounted for good.

## Costs and gaps

- Since the ledger remembers each end, deleting a study's directories no longer stops its retraining. The file `no-model` does.
- The first start replays the whole ledger, because a checkpoint of format 4 has no ends.
- A mount point that is not empty counts as the store, such as one that 0.4.0 wrote to. So does an empty one at a site without any row.
- If the table and the ledger are both lost during an extension, the site has no winner until the next end.

## Code for older programs

Deleted: the roster file's placeholder (stored files with it still open), the close frame for sites of protocol version 1, `complete_record_in_memory`, and
`Activity.rho_budget`. `Hello.has_trial_numbers` stays, because it migrates ledgers of formats 1 and 2, whose trial numbers only the leader has.

Since then, a mount point that has only files, such as `.keep`, counts as unmounted. One with a directory cannot be told from a store of 0.4.0, which has no marker. The last two gaps are [now fixed](../bugs/models/mount-points-and-lost-results.md).
