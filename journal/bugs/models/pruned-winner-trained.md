# Every site trained a pruned trial after a cancellation

Found by an independent tester of the core (a model). `cancel` pruned all waiting trials, the recommended one too, and the sites then trained
that one to the last rung under its own trial number.

A study's end gives the recommended trial the outcome `stopped`. Leaving it `waiting` would have kept the study out of the archive, and its
checkpoints at every site, for good. That alone is no fix, because a study can recommend a trial that the search pruned earlier. So a site
trains an unconfirmed winner under the number plus 5,000,000. It keeps the seed, and `model.json` names the recommended trial.

Cost: a new outcome in exports, which clients of 0.3.0 cannot decode.

Tests: `test_the_end_of_a_study_does_not_prune_its_recommendation` and `test_an_unconfirmed_winner_is_trained_under_its_own_number`.
