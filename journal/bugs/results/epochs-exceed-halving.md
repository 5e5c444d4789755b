# A study uses more epochs than successive halving

**Found by:** an independent tester of the results (a model). **Open.** `max_epochs` always holds.

**How it showed:** 115 of 79 epochs at 25 trials with a baseline, and 321 or 339 of 312 at 100 trials.

**Cause:** Confirmations replace only last-rung promotions, of which a small study has too few. A challenger, or the replacement of a
diverged candidate, comes when the epochs are spent.

**Attempt:** Take the planned confirmations' epochs from all promotions. Each row has 80 paired studies on four built-in objectives.

| Trials | Baseline | Halving's epochs | Mean epochs, before and after | Studies above the bound | Change of the final score |
|---|---|---|---|---|---|
| 9 | No | 39 | 49, 39 | 80, 3 | -0.005 ± 0.002 |
| 9 | Yes | 39 | 76, 64 | 80, 80 | -0.005 ± 0.001 |
| 25 | No | 79 | 88, 78 | 80, 1 | -0.001 ± 0.002 |
| 25 | Yes | 79 | 115, 79 | 80, 1 | -0.014 ± 0.003 |
| 50 | Yes | 156 | 174, 158 | 80, 5 | -0.003 ± 0.003 |
| 100 | Yes | 312 | 322, 311 | 80, 1 | -0.001 ± 0.002 |

It was not kept. It still breaks the bound, and a study of 25 trials with a baseline promotes nothing, so its first epoch alone chooses
the result.

**Second attempt** (`experiments/halving_epoch_limit.patch`, against 066af39): Treat halving's epochs as a hard limit, like `max_epochs`. This bug's test then passes, and 94 other
tests of the search fail. With the random sampler, worse settings win by crashing a low-scoring group, and an outage makes a worse baseline win. Wrong results are worse than this bug.

**Why no fix is complete:** Every trial's first rung, and the confirmations of a candidate and the baseline, are promised too. With 9 trials
they need 9 + 2 x 27 = 63 epochs, and halving has 39. With the default rungs, these promises contradict each other at every size up to 24 trials, or up to 3 without a baseline.
At any size, keeping the bound means either reserving three attempts per
confirmation, or ending without a result after one divergence.

**Test:** `test_a_study_uses_at_most_the_epochs_of_successive_halving`, expected to fail at 25 trials.
