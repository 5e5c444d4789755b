# `required_mates` checked names, not keys

**Found by** the [privacy review](../../decisions/privacy-review.md) (a model).

**Cause.** The roster's signer can revoke a mate, and add a key of its own under that name. The group then looks unchanged.

**Fix.** A name alone is accepted only while it has had one key. `required_mates` can be a table of key fingerprints, which a site needs
after its mate has replaced a key.

**What remains, and why.** A score follows from a group's sum if the mates' scores are known, by collusion or because they diverge.
P4 requires releases from any K sites, so some cohorts differ by one group, whatever its size below n - K. Averaging N such pairs gives
the group's sum with noise that falls as 1 / sqrt(N). Only a charge for every release bounds that, and an exposure budget of 50 pays
for 2 releases at the noise floor, where a campaign has 300,000. Larger groups make collusion less likely, and do nothing against
divergence. A diverged site that sends a random score, or abstains, adds only noise that averages out, or reveals the divergence.

**Failed attempt** (`experiments/diverged_substitutes.py`). Three diverged mates send a substitute, and the coordinator averages 1,000 pairs of releases.

| Substitute | Error of the fourth site's score | Error of a difference between two of its scores |
|---|---|---|
| The worst score (kept) | 0.017 | 0.000 |
| A random score | 0.011 | 0.028 |
| A secret constant per site | 1.155 | 0.000 |

All runs have the same seed, so the sites' noise cancels in the last column. The constant only seems to hide the score: it cancels between any two settings at which the mates diverge,
so the site's whole response to the settings stays visible. Both substitutes also hide divergence from the search: a wholly diverged group had means of 0.51 and 0.25, not 0.
No substitute helps against colluding mates, who know what they sent.

**Cost.** A site whose required mate has ever replaced its key must add the fingerprint before its agent starts.

**Tests.** `test_a_required_mate_is_bound_to_its_key`. `test_a_score_stays_hidden_where_all_mates_diverge` is expected to fail.
