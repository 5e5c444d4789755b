# Added sites had the weight 1 in a study with `record_cap`

**Found by** an independent tester of the operator's tools (a model). Four small sites joined during the study, and the mean was 0.585
where the documented weights give 0.800.

**Cause.** Weights are planned at `create`, and a site that the plan does not know has 1.

**Fix.** The terms carry the cap, and a site declines a study that gives it more than 0.05 above its due weight. Added sites with enough
records take part. Logging a weight later was rejected on paper: terms are fixed within a roster version, a new site declares its records
only after that version has started, and the search would compare means of two objectives.
A study with `total_noise` could be created before any site had connected, with all weights 1. With a cap, `create` needs K sites.

**Cost.** The small added sites stay out of that study, which ends if the others are fewer than K. The automatic weights of class metrics
have no cap to compare with, so added sites keep the weight 1 there, within the study's share.

**Later.** [Plans now carry the lower weights](../budgets/small-sites-end-study.md), so those sites take part.
