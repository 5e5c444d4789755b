# A site that was too slow from the start was awaited for good

Found by a model developer, while fixing [a related bug](recovered-site-gets-no-work.md). With one of 12 sites 30 times slower, one complete evaluation at a time took 110 s instead of 12 s.

**Cause.** The site's trainings were withdrawn at about 85% of the deadline. Each such lower bound entered the averages of the site, the trial and the study like a whole training.
The prediction approached the bound from below, and never reached the 80% of the deadline that exclude a site.

**Fix.** Once other sites have trained the trial, an unfinished training that exceeds its prediction raises only the site's factor, and by the whole ratio.
The first 3 to 5 evaluations still wait, instead of 9 to 18 in 1,000 s. With 4 slots and a site 300 times slower, the model releases 227 evaluations instead of 57.

**Wrong guess.** Extrapolating the bound, by its ratio again up to 2, needed only 2 evaluations. But it overestimated sites that are 2 to 8 times slower, and four tests of their shares failed.

**Cost.** A hang raises the site's factor until its next trainings correct it. Where the factors' common scale drifts, the site is tried again after some hundred evaluations.

**Test.** `test_a_site_that_is_too_slow_from_the_start_delays_only_the_first_evaluations`.
