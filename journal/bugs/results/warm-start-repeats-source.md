# A warm start paid again for its source's configurations

**Symptom.** With the default `seed`, 4 to 16 of a source's 20 configurations were trained and charged again.

**Cause.** The proposals' generator was seeded only from `seed` and the trial counts, which both studies share.

**Fix.** The seed also depends on the names in `warm_start`. No study can name itself, so it differs from that of every source, also along a chain.

**Rejected.** Excluding the sources' configurations. In a discrete space the best one must run again, because only a study's own releases can make its result.

**Test.** `test_a_chain_of_warm_starts_with_one_seed_repeats_no_configuration`.
