# A coordinator could repeat a trial's seeds under each new roster

Found by a model tester, by reading, and shown with the production back end: two trials with one stable id and different numbers got one seed.

## Cause

A seed followed from the study's name and the stable id. Under a new roster, sites accept an earlier id with a new number, because a restored log needs that.
A coordinator that had seen a site's mates diverge in one trial could thus have them diverge again, and read 16 more values of that site's score per roster change.

## Fix

The seed also covers the trial number, which a site never accepts twice. Checkpoints and models record their seeds, so open trials keep theirs across the upgrade. It costs nothing.

Test: `test_a_new_trial_with_an_earlier_id_gets_another_seed`.
