# A refusal said that 1 is more than 1

**Found by** a reviewer of the code (a model).

**How it showed.** "budget_fraction = 1 is more than the 1 that other studies have left". A printed 0.6667 was refused too.

**Cause.** The message had four digits, and the check a tolerance of 1e-9.

**Fix.** It has ten digits, so the two numbers differ, and the printed remainder is accepted. There is no cost.

**Test.** `test_a_refusal_names_a_budget_fraction_that_is_accepted`.
