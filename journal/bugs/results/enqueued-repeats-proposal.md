# An enqueued configuration ran again although the search had tried it

**Found by** the author of the list of promises (a model), as a contradiction between documents.

**How it showed.** A configuration that was enqueued once had two released trials, and was charged twice.

**Cause.** Only trials that were started for an enqueued configuration counted as its trials.

**Fix.** A trial of the search with the same settings counts too. If it is abandoned, the configuration runs next.

**Rejected.** Documenting the repeat, which was done at first and weakened the promise. Refusing the request: one such configuration would
fail a whole file, depending on timing.

**Cost.** One checksum per trial at each step of a study whose enqueued configurations have not all run.

**Test.** `test_an_enqueued_configuration_that_the_search_has_tried_runs_once`,
`test_an_enqueued_configuration_runs_next_if_its_proposal_is_abandoned`.
