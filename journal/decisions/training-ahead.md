# Training towards the next rung before the decision

## Problem

Between the end of a training and the start of the next rung, a trial waits for a round and for the
search. A site with a free slot could train on meanwhile, and discard the work if the trial is pruned.

## Experiment

`experiments/training_ahead.py SCENARIO.toml {never,release,decision} SEED` prototypes this in the
virtual-time model. A site that has finished a rung trains at most one rung ahead, in its free slots, until
the release or until the decision. An offer takes the slot at once, and the interrupted training loses
nothing. Real trainers save a checkpoint only at the end of a rung, so the prototype favors the idea.
Wasted time is the slot time that no promotion used, relative to that of all assigned trainings.

240 sites without a slot limit, 40 studies, and the reference campaign's faults. Medians over the studies, in seconds, for
seeds 1 to 4. A dash is a run that was stopped unfinished.

| Trains ahead until | Time to target | Time until a study ends | Wasted time |
|---|---|---|---|
| Never | 32.5, 34.8, 33.5, 29.2 | 176, 158, 166, 143 | 0 |
| The release | 27.4, -, 26.4, 29.6 | 165, -, 150, 132 | 97% |
| The decision | 27.3, 26.2, -, 29.0 | 161, 146, -, 134 | 115% |

`scenarios/scarce_slots.toml`, 40 seeds. Half of its studies never stay within the target.

| Trains ahead until | Studies within the target, of 80 | Their median time to target | Mean time until a study ends (standard error 4) | Wasted time |
|---|---|---|---|---|
| Never | 41 | 113 | 231 | 0 |
| The release | 43 | 110 | 229 | 14% |
| The decision | 40 | 130 | 231 | 34% |

No run abandoned an evaluation.

## Decision

Not adopted. With epochs under a second and unlimited slots, the target comes about 13% sooner (-1 to 25%
by seed) and a study ends 8% sooner, for twice the computation at every site: most trials are pruned, and
the next rung costs twice as much as all earlier ones. Where training limits the campaign, the round is a
small part of the loop, and there is no measurable gain.
