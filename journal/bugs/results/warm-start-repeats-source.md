# A warm start paid again for its source's configurations

**Symptom.** With the default `seed`, 4 to 16 of a source's 20 configurations were trained and charged again.

**Cause.** The proposals' generator was seeded only from `seed` and the trial counts, which both studies share.

**Fix.** The seed also depends on the names in `warm_start`. No study can name itself, so it differs from that of every source, also along a chain.

**In a discrete space,** 8 of 20 still repeated on a grid of 49. The random sampler and the initial design now put a source's configurations last, except its best three. The surrogate may still choose any,
so that a study's own releases overrule a misleading source.

**Rejected.** Excluding all of the sources' configurations. In a discrete space the best one must run again, because only a study's own releases can make its result.

**Tests.** `test_a_chain_of_warm_starts_with_one_seed_repeats_no_configuration`, and `tests/studies/test_discrete_warm_start.py`.
