# A diverged training's checkpoint was resumed

**Found by:** an independent tester of the trainers (a model).

**How it showed:** One of four sites raised `FloatingPointError` before it saved. The next rung skipped the diverging epoch, and
1.000 was released for 0.750. After a divergence in the first rung the trainer crashed on an empty directory, which the
coordinator saw, and a diverged confirmation was exported as an empty model.

**Cause:** The runner turns the exception into NaN and exit code 0, and the slot committed the working copy of every such training
under the requested epochs.

**Fix:** A result without any finite value commits only its scores. Later rungs repeat them after the sampled delay for that
rung's epochs, without calling the trainer. A result with mostly, but not only, non-finite predictions is committed if the trainer
has written to the checkpoint. If it has not, the next call starts from the last checkpoint's own epochs. The slot decides this,
so catching up, health checks and winners follow the same rule. The first check also counted its diverged probes as successful
trainings in the regression of the delay; they now have no time.

**Rejected:** Always repeating the training from the last whole checkpoint gives right scores, but a trainer that runs on with NaN
weights would take 27 epochs where the others take 18, and the coordinator sees times. Ending the trial from 50% NaN on would let
the record that crosses 50% move every later score by the whole range.

**Cost:** A trainer that returns NaN once cannot recover in that trial. If every other prediction of a site is non-finite, the
last record decides whether the trial goes on, which matters only for a model that would recover from that. A trainer that saves
every epoch, stops early, and returns some finite predictions is taken at its word.

**Test:** `tests/site/test_divergence.py`.
