# A coordinator could repeat a trial's seeds under each new roster

Found by a model tester, by reading, and shown with the production back end: two trials with one stable id and different numbers got one seed.

## Cause

A seed followed from the study's name and the stable id. Under a new roster, sites accept an earlier id with a new number, because a restored log needs that.
A coordinator that had seen a site's mates diverge in one trial could thus have them diverge again, and read 16 more values of that site's score per roster change.

## Fix

The seed also covers the trial number, which a site never accepts twice. Checkpoints and models record their seeds, so open trials keep theirs across the upgrade. It costs nothing.

An older test required that the number not change the seed, since a coordinator can send each site another number. Such sites have different plan digests, so no total has them both,
and a keyed hash lets no input select its output. `alter_the_trial_number_until_one_site_has_trained` covers that attack.

Test: `test_a_new_trial_with_an_earlier_id_gets_another_seed`.
