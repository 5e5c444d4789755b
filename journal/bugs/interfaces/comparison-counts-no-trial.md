# A completed comparison showed "0 of 2 trials"

**Found by** an independent tester of the clients (a model), in 5 of 5 runs of `blindtune evaluate`.

**Cause.** A comparison releases its models as confirmations, which the count of finished trials omits.

**Fix.** A comparison's view counts its scored models.

**Test.** `test_a_scored_model_counts_as_a_finished_trial`.
