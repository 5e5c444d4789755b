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
Shared code has no block per study to enclose, so the study is that of the innermost frame of the traceback that has one. An error without such a frame still ends each term, and a defect
outside any study can fail a study that such a frame names. `extend` runs it again.

**Tests.** `tests/coordinator/test_errors.py` and `test_unmasking_pool.py`.
