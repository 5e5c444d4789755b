# An external request hung, and a comparison without files never ended

**Found by** a review of the design (a model), in a scripted campaign.

| What happened | Cause | Fix |
|---|---|---|
| An accepted promotion stayed `running` until a failover | The search's advice removed queued steps of the trials that it would prune. The external driver queued requests again only if the log had changed | It also does so whenever its queue has changed, whatever removed a step |
| After three abandonments and `extend`, a repeated request was ignored | Attempts were counted over all time and all rungs | Each logged request has its own attempts. After an extension, a repeat of a failed one is logged |
| A comparison whose files were lost kept its share for good | Its driver skipped the check for lost files | It ends as `models_lost` after 120 s, unless the lost model is already released |
| An external study showed 6 of 5 finished trials | The trial that replaced one that a restore had pruned skipped `trial_count` | It counts, so the study ends and the request is `cancelled` until `extend` |

**Rejected.** Retrying every failed request at `extend`, as for enqueued configurations: the sampler has already been told of the failure, and the retries would take the new trials.

**Tests.** `tests/studies/test_stuck_requests.py`.
