# A small site declined the last evaluation that its study had reserved

Found by a sweep of seeds: 970000774, 970025139 and 970040091 had "declined without cause".

**Symptom.** A study with `total_noise` had reserved seven evaluations. At one site they cost 0.337168 of the budget, its share there was 0.337126, and the site declined the seventh with 71% of its budget left.

**Cause.** Where the other studies claim a site's whole budget, the share is the study's reservation at that site. `Holdings` priced that with 1 / records², while the charges also have the encoding's rounding, tracked metrics and untrusted models.

**Fix.** The reservation uses the charged costs, through `compute_cost_ratios`. The second formula is deleted.

**Cost.** A paused study's costs are not cached, so pricing it takes one pass over the sites.

**Not fixed.** In these seeds the other claim came from a planned study's open evaluations, which that site could never pay for. They only cost the share its margin.

**Other seeds.** In 970000656 the ledger does lack the budget. The site had declined an evaluation as reserved, charged it after a refund, and never started it, so its trace shows no charge. Counting every such decline as a charge would let declines excuse each other. In 10096102135 the checker uses the share from before `confirm`. Both are expected failures.

**Test.** `tests/virtual/test_reserved_shares.py`.
