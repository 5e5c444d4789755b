# No seed ran a packed roster, a command, or another kind of study

A reviewer (a model) read the generator (bug 219). Its 50,000 seeds had at most 24 sites and 14 trials, so they never ran packed shares, deadline ranks or the limit on offers.
They had no external, joint or constrained study, no `extend`, `enqueue` or `confirm`, and no clock step together with a restart of sites. Half of the faults started within 2.4 s, far from any deadline.

**Fix.** The seeds from 10,000,000,000 on add the features of `tests/deterministic/features.py`, and `clients.py` acts as researcher, sampler and worker.
A new range keeps the schedule of every pinned seed. Drawing the features for old seeds from a second stream would have kept their draws, but not their runs.

**Tests.** `test_promises_hold_with_every_feature` runs 42 of them, and `test_the_seeds_cover_every_feature` checks in the log that each feature took effect.
With the fix of [the slewed follower](../log/slewed-follower-moves-time.md) undone, 4 of the first 8 seeds with a slew fail.

**Wrong guesses.** Stragglers were meant to give a packed round different deadlines, but the first such seed had no deadline ranks. Two studies whose deadlines differ by 2 s give them in 3 of 4 seeds.
The checker itself took a comparison's two releases for confirmations, and an extended study's first end for a stall.

**Left out.** A leader's own slew: it changes the length of the running deadlines by its rate, which the manual allows. Restores, replaced keys and lost model files have scripted tests only.
