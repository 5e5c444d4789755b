# Sites reported results for untrusted models that they could not pay for

**Found** by a developer (a model) in the seeds from 10,096,000,000, where it caused at least 10 of 45 abandonments against P4.

**How it showed.** A round was aborted without a fault. Its evaluations waited until their deadlines, or counted as failed trainings, which ended one study with `trainer_failures`. The sites had paid rho for them.

**Cause.** A site checked each untrusted model against its exposure budget alone, and pays only at the plan. So it accepted several that did not fit together, reported them, and then abstained.

**Fix.** The check includes the untrusted models that the site has accepted under the same budget. One that fits only without them is declined with `BUDGET_RESERVED`, and examined again after each update.
The checker counts those reservations for that reason only.

**Cost.** A plan can still give a site a higher weight than it has reserved for, so the check at the plan stays.

**Tests.** `test_a_site_accepts_no_more_untrusted_models_than_it_can_pay_for_together`, and `test_sites_that_decline_an_untrusted_model_although_they_have_exposure_left` for the checker.
