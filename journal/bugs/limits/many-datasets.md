# A study without a dataset blocked the leader

Found by a model while fixing [chained conditions](chained-conditions.md), and kept as an expected failure. With 256 datasets, `study create` or `plan`
without a `dataset` blocked the leader's step for 0.7 s.

**Cause.** The choice computed every site's refusal for every dataset, although one dataset at most can be chosen.

**Fix.** Of more than 8 datasets, the choice examines those in which K sites name the trainer. That count stops as soon as it is decided.
If more than 8 remain, the error asks for a `dataset`. A refusal also computes the noise floor only for a study with `total_noise`.

| One choice among 256 datasets, s | Before | After |
|---|---|---|
| 240 sites | 0.33 | 0.009 to 0.014 |
| 1,000 sites | 1.06 to 1.14 | 0.065 to 0.087 |

**Cost.** If more than 8 datasets offer the trainer and all but one refuse the study for another cause, the user must now name that one.
An error lists the causes of 8 datasets, and counts the others.

**Tests.** `tests/commands/test_dataset_choice_cost.py`.
