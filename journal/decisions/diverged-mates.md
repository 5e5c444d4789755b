# Mates whose scores are known (open)

## Problem

A diverged training counts as the worst score. Where all of a site's mates diverge, the group's sum, which costs no exposure, is that site's score.
A model tester showed that a seed per site creates such trials at any settings: with a divergence for 30% of the seeds, and 16 tracked copies of the metric at 8 rungs,
the coordinator picked all 35 of 400 trials with one intact member, and read each score to 0.03.

## What is fixed: the copies

The noise floor applied per value, although a trial's rungs and metrics all depend on the same divergence. Sites now limit the sum of 1 / noise^2 over a trial to that of 16 values at the floor,
and the planner raises the floor of a study with more values by the root of the excess. Refusing repeated metrics would not do, since `log_loss@5.001` is nearly `log_loss@5`.

| One trial's group sum, from two cohorts | Least standard deviation |
|---|---|
| Before: 8 rungs of 17 values | 0.034 |
| Now | 0.1, which is the bound of P0 |

It costs no bytes, latency or exposure. 4 rungs with up to 3 tracked metrics keep their noise, and so does any study whose budget keeps it above the floor. The worst case has 2.9 times the noise.
A limit of one value would give every study at the floor twice the noise, and still not stop the selection: the steps of the sum are 0.8 apart, four deviations of one total.

## What is not: the sum itself

**No rule hides a score whose mates' scores are known for any reason.** Let a group's sum be free of charge, so that repeated trials give it to any precision. Subtracting the known terms leaves the site's.
The sites cannot tell which scores the coordinator knows, so only a charge for every release prevents it, and the default budget pays for two at a noise of 0.2.

Divergence is a special case, because the mates know of it. [Substitutes for the worst score](../bugs/deployment/mates-bound-by-name.md) failed. The next attempt was to have the whole group
submit the worst score if any member has diverged. `experiments/shared_divergence.py` runs it on production cores, in groups of 5 with scores of 0.8, and with an ideal channel between the mates:

| 2,000 trials each | Each site for itself | Shared divergence |
|---|---|---|
| Error about a site whose mates diverge | 0.007 | 0.807: nothing is learned |
| Error about a site whose mates stay at chance level | 0.007 | 0.007 |
| Trials selected from one total at 30%, and those with one intact member | 58, 40 | 93, 3 |
| Released mean if 1% of the trainings diverge | 0.792 | 0.761 |
| The same at 5% | 0.760 | 0.619 |
| The same at 30% | 0.564 | 0.135 |

It closes the leak for NaN, and not for a model that collapses to a constant, which too high a learning rate often gives instead. A flag for that would depend on the validation records.
It was not adopted, for two reasons:

- The released value is no longer the cohort's mean. At 5% it is 0.14 too low, beside intervals of 0.05, and the coordinator cannot undo that without the rate.
- A plain bit tells a colluding mate that a site's score is the worst, which is a new leak. A private OR needs pads of the round, and so one more round trip between the plan and the submission:
  0.6 s on a median of 2.7 s by estimate, and a longer closing window. That exchange was not built.

### A threshold instead of the OR

The bias comes from the OR, so the next attempt hid a group only if fewer than m members are intact (the same experiment, with an ideal channel):

| m | Error where all mates diverge | The same if m - 1 mates claim to be intact | Bias of the mean at 5% and 30% | Shift of a total by one validation record |
|---|---|---|---|---|
| 1: as now | 0.007 | 0.007 | 0, 0 | 0.001 |
| 2 | 0.807 | 0.007 | 0.000, 0.004 | **0.801** |
| 3 | 0.807 | 0.007 | 0.001, 0.045 | **1.601** |
| 5: the OR | 0.807 | 0.007 | 0.141, 0.429 | **3.201** |

m = 2 has almost no bias, and its selected trials with one intact member fall from 40 to 3. **It fails P2.** A model counts as diverged by its predictions on the validation records, so one record can decide a mate's bit.
That record then moves the total by another site's whole score, where its site has paid for 1/2,000. The OR has the same flaw, which its first measurement missed.

**Proof that no rule fixes it.** Let the rule hide site A's score s when its mates have the worst score w, and count it when mate B has an ordinary score.

- If A's message does not depend on its mates, the total changes with s by the same amount in both cases, since it is a sum. So the mates must interact.
- For any interaction, take B from w to its ordinary score one record at a time. The weight of s goes from 0 to 1 on that path, and P2 lets each step move the total by only B's own 1 / `validation_records`.
  B's score uses all of that on each step, so nothing is left for s. With twice the sensitivity, and so twice the noise in every study, the weight could rise only in proportion to B's score.
  The total is then a product of scores, and no longer the cohort's mean.

A bit from the training alone, such as non-finite weights, would avoid the second point. The agent cannot see weights, so trainers would have to declare it, and it would cover neither a collapse nor one colluding mate.

Tests: `tests/lying_coordinator/test_trial_precision.py`, and the expected failures `test_a_score_stays_hidden_where_all_mates_diverge` and `test_no_trial_can_be_selected_in_which_all_mates_have_diverged`.

Wrong guess: that a secret seed keeps the coordinator from selecting such trials. It need not predict them, since the totals show them.
