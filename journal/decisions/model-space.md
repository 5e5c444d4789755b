# Which model files a replica keeps

## Problem

A replica has 8 GiB for models. Two faults pulled in opposite directions:

- A running study kept every last-rung file. With 40 trials of 250 MiB, the 33rd upload was refused for good (bug 191).
- The recommendation can move to any trial, also a pruned one, whose file was deleted an hour after its last use.

A job's index follows from which files the study still uses, so a change to that rule would replay old logs with other indices.

## Options

| Option | Outcome |
|---|---|
| Refuse the study at its creation | The models' size is unknown until the first upload, and the study is legal |
| Stop referencing bad files, without a record | A confirmation could open on a deleted file before the leader noticed, and a lost confirmed file ends the study. Not built |
| Reference the best files within a budget, as a function of the state | When the budget grows, deleted files become referenced, and count as lost. Not built |
| **The leader logs the files that it gives up, and replicas delete only when they must** | Chosen. The study of bug 191 completes with 42 releases |

## The rule

`coordinator/state/model_retention.py` has it.

- *Referenced* files are copied to every replica and never deleted: those of open evaluations, queued steps, confirmations and the result, and the best others up to 2 GiB, which the running joint studies share.
  The leader gives up the rest with the existing `ModelsLost` record, so old logs replay as before. A later step trains again.
- *Spare* files are those that a study may yet recommend, until 30 days after its end, unless it was cancelled. A replica keeps its copy, and fetches none.
- Above 75% of the limit, a replica deletes the files that no study can recommend 30 s after their last reference. The worst spare ones go [only for a file that does not fit](../bugs/models/provisional-result-without-file.md).
- A worker whose upload is refused keeps its model, and retries.

A configuration that is trained again has two files. The result is for one of them, so the search gets the earlier file's release as pure noise.
Attaching the earlier file to the new job would save that training, but needs a majority with the file, and the same fallback without one.

## Cost

Files of losing trials stay for up to 30 days instead of an hour. With a full store or replaced replicas, a spare file can be gone when the recommendation moves to it.
The notice then says so, and `confirm` trains it again. Confirmed files of ended studies can still fill the store for 30 days.
