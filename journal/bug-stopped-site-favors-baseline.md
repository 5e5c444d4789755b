# One stopped site made a much worse baseline win

**Found by:** an independent tester of the latest fixes (a model). It was a regression of c7e3db2.

**How it showed:** One of 8 sites stopped after the candidate's confirmation of 0.94. The baseline got 0.80 twice without that group, and won.

**Cause:** With unknown offsets, the margin for unequal cohorts is up to 0.19. Only the baseline was repeated, which cannot equalize the cohorts while the site is down.
No margin is right, since a better baseline without a high-scoring group gives the same releases (bug-unequal-confirmation-cohorts.md).

**Fix:** If the baseline's repeat lacks the group too, a leading candidate's confirmation is repeated or replaced. A candidate that leads at the same sites needs no margin.
The case passes on real processes with both samplers.

**Cost:** One more confirmation. The margin still decides if the study cannot afford it, or if the group finishes only the candidate's confirmations.

**Test:** `test_an_outage_after_the_first_confirmation_does_not_decide_the_result`.
