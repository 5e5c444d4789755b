# An error in one study could end every term, or every replica

**Found by** a review of the design (a model), by reading. [One `enqueue`](enqueue-into-archived-study.md) showed the first form on real processes.

| Where | Before | Now |
|---|---|---|
| The fold, or planning for all studies | Every term ended alike | A replica whose last two terms ended in the same study fails that study at its next term's start |
| The maintenance of models, and the election priority | The process ended, at each replica | The leader fails the study. The others' files are still copied, and none is deleted |
| The route of a search | The term ended | It counts as an error of that study's search |
| Unmasking | Any error was retried until the term ended | Only a failed process is, while its round is open |
| The transfer of a search | The study was never transferred again | The error is logged, and the transfer ends |

**Why terms still end in the first row.** A partly applied record leaves the state unusable, so the replica must reload it. The first reload also repairs a damaged cache, which must fail no study.
Shared code has no block per study to enclose, so the study is that of the innermost frame of the traceback that has one. A defect outside any study can fail a study that such a frame names. `extend` runs it again.

**Without such a frame.** If the leader's step raises at the same line in two terms, the next term pauses the study that started last, with a notice. Each further error cancels that study's open evaluations, or pauses the next one.
Failing the suspects was rejected: an end prunes the waiting trials for good, and a defect in no study would do that to all. An error in a site's message or in a command pauses nothing.
The first version logged the pause together with the term's first step, so it was lost whenever the suspect was healthy. The term now commits it first.

**Tests.** `tests/coordinator/test_errors.py` and `test_unmasking_pool.py`.
