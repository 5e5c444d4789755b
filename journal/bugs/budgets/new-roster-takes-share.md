# A roster change let a study with `total_noise` take another user's share

**Found by** the property test, in 1 of 900 seeds with replaced keys (10000769). The shares lacked 2% of the budget, and 8% in the unit test.

**Cause.** A new roster charges again the open evaluations that an unfinished round had charged. That raised the study's holding, without any check of the free budget. Two rules then gave it that much:
its limit at each site was at least its holding, and its reservation rose to the holding less the shortfall. That shortfall is a regular site's, and was subtracted from the smallest site's larger fraction.

**Fix.** The limit is at least the logged reservation only, and the shortfall is converted to the study's unit.

**Cost.** If nothing is free, the sites decline those evaluations, and the study can end as `budget_exhausted`.

**Tests.** `test_evaluations_that_a_new_roster_charges_again_leave_another_share`, and the seed.
