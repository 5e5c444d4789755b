# Sites that could not store a model stalled a study silently

**Found by** an independent tester of the connectors (a model), also in 0.5.0. Two of 4 sites could not write to `shared-models/` for 45 s. The study waited "for slots", sent no `study.stalled`, and ended at `max_seconds = 40` with 2 of 8 trials.

**Cause.** The sites kept their accepted evaluations queued, so the leader counted them as available.

**Fix.** A disk error suspends the site's scoring trainers, and the site declines the queued evaluations whose files it lacks. It deletes its spare files, and resumes once a file of the refused size can be allocated. The tester's script now gets the event, 8 trials and a confirmation.

**Rejected.** A suspension alone only defers queued evaluations. In the script, those were abandoned after a deadline of 27 s, which counted towards `max_seconds`, and the notice blamed `seconds_per_epoch`. On paper: a suspension that ends once no model is needed would end at its own declines, and a new message would change the protocol.

[Downloads that fail on the network](failed-downloads-stall-silently.md) were fixed later.

**Tests.** `tests/virtual/test_unstorable_models.py`, and `test_a_disk_problem_lasts_without_a_needed_model_until_its_repair`.

**A regression of that fix.** A further tester (a model) found that one refused model of 40 MB suspended every scoring trainer for good, also one with models of 100 bytes.
A trainer is now suspended only if its models can be as large as the smallest refused one (`test_a_larger_model_that_the_disk_refuses_suspends_no_smaller_trainer`).
