# A site that was once slow got no further search evaluation

A tester (a model) made one of 12 sites 50 times slower during a first study. In the next study its group was in 0 of 30 releases, although it had recovered. Another found that `evaluate` gave equal sites relative speeds of 0.25 to 1.19 (bug 206).

**Causes.** A site whose predicted duration exceeds 80% of the deadline gets no optional work, and only a training changes the prediction. And a new study's factor began at 1, so the first sites to report absorbed the error of its declared time.

**Fix.**

- An idle site that the prediction excludes trains a complete first rung without being awaited. Its factor then counts only as a prior, so one result corrects it. A training that ends after its release counts too, if nothing can have cancelled it.
- A new study's factor takes the whole error of its first training at a known site.

| Option | Why not |
|---|---|
| Let the factor decay towards the median | A site that is still slow would be awaited again and again, for about two deadlines each time. |
| Assign it without exempting it | A whole slow group would be awaited until the closing window. |

On `scarce_slots` with the random sampler and seeds 1 to 12, the useful slot share is 0.643 with the second change and 0.627 without, with a deviation of 0.04 per seed.
Letting each new trial's factor take its whole first error too gave 0.598 on six seeds, against 0.618, and was dropped.

**Cost.** A site that stays too slow spends its idle slot on trainings that are never released.

**Found on the way, and [fixed later](slow-site-always-awaited.md).** If a site is 30 times slower from the start, its trainings are withdrawn at 85% of the deadline. The trial's factor absorbs those lower bounds, so the site always seems to fit,
and one complete evaluation at a time waits for it: 19 of 166 took about 110 s instead of 12 s, with and without this change.

**Tests.** `tests/scheduling/test_wrong_predictions.py`, and `test_a_wrong_declared_time_leaves_the_factors_of_known_sites`.
