# A study waits although K sites respond (open: the documented form of P0 forbids a fix)

Found by an independent tester of the core (a model). With 8 of 12 sites online and no whole group, the open rung was released with a `noise_sd` of
0.26 of the score range, and no other opened. The study's notice names the absent sites, and it resumes when enough of them return.

## No rule can serve every K sites usefully

**With the usual weights and noise, the coordinator gets each site's score.** Take K + 1 sites, of which each is absent in turn, and the same
configuration in each outage. The totals are T_j = S - s_j, where S is the sum of all their scores, so s_j = (T_1 + ... + T_(K+1)) / K - T_j. Repetition
removes the noise: N releases per outage, each with the noise e on its mean, leave a standard error below K e / sqrt(N). At K = 8, e = 0.027 and N = 153 that is 0.017.
The outages need not be real, because a site cannot verify that another is absent.

**With any other weights and noise, the releases are too few or too noisy.** Let m sites respond, each with an absent mate. In release r, site i has the
weight w_ir and the total has the noise sigma_r, so the mean has the noise e_r = sigma_r / sum_i w_ir.

1. Moving d of score from an absent site to its mate i shifts release r by w_ir d. The threat model's statement of P0 bounds that by B d² in zCDP, so sum_r (w_ir / sigma_r)² <= 2 B.
2. By Cauchy-Schwarz, 1 / e_r² <= m sum_i (w_ir / sigma_r)².
3. So sum_r 1 / e_r² <= 2 m² B, over the sites' lifetime.

At m = 8 and B = 50 that is 6,400: 64 releases with a noise of 0.1, or one study of 100 trials (153 releases) with 0.15. The absent mates keep their own
half of the 2 B, which leaves 32 releases, or 0.22.

## The attempt

With `_MAX_NOISE_RATIO` in `scheduling/serving.py` set to infinity, studies run on any K sites that have exposure budget, and P0 holds. In virtual time,
with 12 sites, groups of 4, a total noise of 0.2, 100 trials and 8 seeds:

| The 4 absent sites | Releases | Median noise | Exposure spent, of 50 | The first seed's result; the optimum is 0.9 |
|---|---|---|---|---|
| One group | 149 to 153 | 0.027 | 0 | 0.88, from 0.56 to 0.95 |
| From three groups | 149 to 157 | 0.263 | 34 | 1.0, from 0.23 to 1.0 |

153 / 0.263² = 8² x 34.6, so these weights already meet step 2 with equality. The study ends, with an interval that covers three quarters of the range. It
has used up its trials, its privacy budget and two thirds of a lifelong exposure budget, which every later dropout needs. Waiting spends nothing, so the change was dropped.

Also rejected: one further cohort without a charge, for the first such outage. With as many colluders as absent sites less one, the coordinator could choose them and one victim.

**What the proof does not cover.** An independent tester of the rounds (a model) confirmed the arithmetic, and noted that step 1 hides the scores of *any two mates*, which is
more than hiding each single score needs. In the case above, with one colluder, no score follows from one fixed further cohort if the absent sites are from three groups, or two
each from two. With three and one, 192 of 1,152 cases expose a score. Sites would have to check the rank of all cohorts of their lifetime, and a second, different outage would
soon fail that check. It was not built, because it weakens the stated guarantee.

Test: the expected failure `test_a_study_runs_on_k_sites_without_whole_groups`.
