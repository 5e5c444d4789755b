# Journal

[`decisions/`](#decisions) has one file per design decision: the problem, each option with its numbers, and the choice. [`bugs/`](#bugs) has the causes and fixes of bugs.
An entry describes the code of its time, and its testers and reviewers were models. [The manual](../README.md#documentation) describes the present.

## Decisions

- [The cost of aggregation: CPU against Flower, and the link roofline](decisions/aggregation-cost.md)
- [The API, client and dashboard](decisions/api.md)
- [The baseline](decisions/baseline.md)
- [Batched rounds on the complete graph](decisions/batched-rounds.md)
- [The budget planner](decisions/budget-planner.md)
- [All bug scripts on one commit](decisions/bug-scripts-on-one-commit.md)
- [Campaign benchmarks](decisions/campaign-benchmarks.md)
- [Coordination in the reference campaign](decisions/campaign-coordination.md)
- [Hiding each site across a campaign](decisions/campaign-leakage.md)
- [What made 0.6.0's campaigns slower than 0.5.0's](decisions/campaign-regression.md)
- [A campaign's first ten seconds](decisions/campaign-start.md)
- [Promises of 0.3.0 that the fixes touched](decisions/changed-promises.md)
- [Checked totals](decisions/checked-totals.md)
- [Second check of the checkers' changes since 0.3.0](decisions/checker-changes-review.md)
- [The checker trusts no claim that it can recompute](decisions/checker-trusts-no-claim.md)
- [AUC, balanced accuracy and sensitivity](decisions/clinical-metrics.md)
- [K and the share threshold](decisions/cohort-size-and-threshold.md)
- [Whether the sites share a seed](decisions/common-seed.md)
- [How many evaluations wait for every site](decisions/complete-evaluations.md)
- [The result's interval](decisions/confirmation-interval.md)
- [Constraints and a second objective](decisions/constraints.md)
- [The coordinator's state, its snapshots, and what a site must remember](decisions/coordinator-state.md)
- [What the fixes of 0.4.0 and 0.5.0 cost](decisions/cost-of-fixes.md)
- [The reference campaign's CPU time](decisions/cpu-time.md)
- [Deadlines under slow links, overload and failover](decisions/deadlines-under-stress.md)
- [One bound on admission](decisions/demand-bound.md)
- [Keys, kits and roster changes](decisions/deployment.md)
- [Shamir shares derived from the pair keys](decisions/derived-shares.md)
- [Reviews of designs against P0 and P1](decisions/design-reviews.md)
- [Deterministic simulation and the promise checker](decisions/deterministic-simulation.md)
- [Choosing the tutorial's model](decisions/digits-tutorial.md)
- [Mates whose scores are known (open)](decisions/diverged-mates.md)
- [Predicting a study's duration](decisions/duration-prediction.md)
- [Confirmations beside the last trials](decisions/early-confirmations.md)
- [The effective size of the final weights](decisions/effective-cohort-size.md)
- [Ended studies leave memory](decisions/ended-studies.md)
- [An evaluation that expires before its round's commit](decisions/expiring-evaluations.md)
- [The exposure budget](decisions/exposure-budget.md)
- [Review of the exposure budget and the other new privacy rules](decisions/exposure-review.md)
- [Ask and tell](decisions/external-sampler.md)
- [The first seconds of a term, and the leader's cost per round](decisions/failover-and-gateway.md)
- [Failure reports, tracebacks and a site's own result](decisions/failure-reports.md)
- [Fault campaigns at 240 sites](decisions/fault-campaigns.md)
- [What real logs showed about cuts, returns and failovers](decisions/faults-in-real-logs.md)
- [What one faulty site costs the others](decisions/faulty-sites.md)
- [The final stage's tail](decisions/final-stage-tail.md)
- [The final stage's time](decisions/final-stage-time.md)
- [Measuring which settings the slow groups prefer](decisions/group-preferences.md)
- [The default group size of a large roster](decisions/group-size.md)
- [What a study holds: the sites' charges, or its logged reservation](decisions/holdings.md)
- [Confirmations at hospitals, and the order of studies](decisions/hospital-confirmations.md)
- [The hospitals against 0.4.0, and their limits](decisions/hospital-limits.md)
- [Scheduling by predicted finish time](decisions/hospital-time.md)
- [An independent check of 0.5.0's promises](decisions/independent-promise-check.md)
- [Last attempts: near K, after an outage, and under a slow leader](decisions/last-attempts.md)
- [What the last rung is expected to add](decisions/last-rung-gain.md)
- [Finishing a committed round with any K sites](decisions/late-plans.md)
- [What a failover, a handover and an outage cost a deadline](decisions/leader-handover.md)
- [The leader's step beside ended studies](decisions/leader-step-and-ended-studies.md)
- [The leader's steps at 1,000 sites](decisions/leader-steps-at-1000-sites.md)
- [What became of the testers' leads on 0.5.0](decisions/leads-of-0.5.0.md)
- [What the code assumes of its libraries](decisions/library-assumptions.md)
- [Deadlines use a monotonic log time](decisions/log-time.md)
- [Testing the sites against a lying coordinator](decisions/lying-coordinator.md)
- [The manual's structure](decisions/manual-structure.md)
- [One model of the sites that a release lacks](decisions/mean-over-all-sites.md)
- [Mid-sized consortia: a slow group sets the pace, and stays](decisions/mid-sized-consortia.md)
- [Which model files a replica keeps](decisions/model-space.md)
- [The noise sampler](decisions/noise-sampler.md)
- [Naming the tampered record](decisions/offline-audit.md)
- [Old disks: who may vote, and who may release](decisions/old-disks.md)
- [One fault model for real and virtual time](decisions/one-fault-model.md)
- [A trainer's own score cannot be checked](decisions/own-score-sensitivity.md)
- [P4 by construction](decisions/p4-by-construction.md)
- [Judging P4 as it is worded](decisions/p4-in-the-checker.md)
- [Packed shares](decisions/packed-shares.md)
- [Partial commits](decisions/partial-commits.md)
- [Compact plans](decisions/plan-compression.md)
- [Prediction layouts, and rounding in the sensitivity](decisions/prediction-layouts.md)
- [No preemption for a queued evaluation](decisions/preemption.md)
- [Review of the privacy rules of 0.3.0](decisions/privacy-review.md)
- [Independent review of the round protocol and of old disks](decisions/protocol-review.md)
- [A protocol version, and frozen encodings](decisions/protocol-version.md)
- [An extension's share follows late reports, instead of estimating them](decisions/provisional-shares.md)
- [Quotas: equal shares, kept in the log](decisions/quotas.md)
- [Where real processes lose time against the model](decisions/real-process-time.md)
- [Sites over real TCP](decisions/real-tcp.md)
- [Which trial a study recommends](decisions/recommendation.md)
- [Leaks and faults that no agent can remove](decisions/record-side-channels.md)
- [Redundant connections on lossy links](decisions/redundant-connections.md)
- [The release path, and a failover at 1,000 sites](decisions/release-path.md)
- [Faults that operators cause: leadership, fencing, readiness, clocks and etcd](decisions/replica-operation.md)
- [A replica's reactions to faults at 0.5.0](decisions/replica-overview.md)
- [Starting an etcd member on an empty or old disk](decisions/replica-recovery.md)
- [Keeping the leader's thread free](decisions/replica-runtime.md)
- [The replicated log: etcd for the tail, SQLite for the archive](decisions/replicated-log.md)
- [Search spaces, exports, finish times and the dashboard](decisions/researcher-interface.md)
- [One rule for a study's result](decisions/result-rule.md)
- [Which open bugs are shown to be impossible](decisions/review-of-impossibility-arguments.md)
- [The exposure bound across roster changes](decisions/roster-changes.md)
- [Datasets and regions in the roster](decisions/roster-datasets.md)
- [The interval of rounds yields to deadlines](decisions/round-interval.md)
- [Bringing rounds towards the limit of the links](decisions/round-pacing.md)
- [One round, one phase, one table](decisions/round-phases.md)
- [Finishing a committed round after a site's restart](decisions/round-secrets-on-disk.md)
- [A share threshold per round](decisions/round-threshold.md)
- [A whole consortium with one command](decisions/sandbox.md)
- [Which of the scheduler's conditions a test needs](decisions/scheduler-mutations.md)
- [One scheduler](decisions/scheduler.md)
- [Confirming and revealing in one round trip](decisions/sealed-shares.md)
- [A search benchmark that does not flatter](decisions/search-benchmark.md)
- [How many trials to keep open](decisions/search-concurrency.md)
- [The final trial, and a second attempt at small studies](decisions/search-final-trial.md)
- [Why large studies reach the target late](decisions/search-irregular-objectives.md)
- [Large studies: one process per rung, and niches](decisions/search-large-studies.md)
- [The search's parts and constants at 0.5.0](decisions/search-overview.md)
- [The search against its peers](decisions/search-peer-comparison.md)
- [One index for promotions, and a search that does not stall](decisions/search-promotion-index.md)
- [Promote or prune](decisions/search-promotions.md)
- [A smaller and cheaper search](decisions/search-simplification.md)
- [Small studies](decisions/search-small-studies.md)
- [The surrogate, the proposals and the recommendation](decisions/search-surrogate.md)
- [Reaching a large study's target sooner](decisions/search-time-to-target.md)
- [One search in which trials wait](decisions/search-waiting-trials.md)
- [Search changes that did not win](decisions/search-warp-and-latency.md)
- [A seed per site](decisions/seed-per-site.md)
- [A share threshold below the confirmation quorum](decisions/share-threshold.md)
- [Blind evaluation of a shared model](decisions/shared-models.md)
- [Deadlines that are shorter than the training](decisions/short-deadlines.md)
- [The simulation harness](decisions/simulation-harness.md)
- [The site agent's I/O shell](decisions/site-agent.md)
- [What a release costs a site](decisions/site-cost.md)
- [Computation and bytes between a request and its answer](decisions/site-latency.md)
- [Slow disks: Raft's election timeout](decisions/slow-disks.md)
- [The slow sites' share of the releases](decisions/slow-site-share.md)
- [Hiding each site in a small roster](decisions/small-rosters.md)
- [Complete graph or sparse graph](decisions/sparse-graph.md)
- [Dead and stalled connections](decisions/stalled-connections.md)
- [The leader at its stated limits](decisions/stated-limits.md)
- [Stored models: one table, self-describing models, one reconciliation](decisions/stored-models.md)
- [Waiting for slow sites, failover and the window, measured on whole runs](decisions/stragglers-and-failover.md)
- [Stragglers: when an evaluation closes, and what to do about the missing sites](decisions/stragglers.md)
- [Three checkers that had become looser](decisions/strict-checkers.md)
- [Waiting trials, confirmations and the end of a study](decisions/study-driver.md)
- [One result per end, and progress](decisions/study-end.md)
- [One table for a study's life cycle, and a result's status in every view](decisions/study-life-cycle.md)
- [Lending turns between studies of one priority](decisions/study-order.md)
- [Keeping `scripts/test` under 15 minutes on two cores](decisions/test-suite-time.md)
- [Where a trainer call's overhead goes](decisions/trainer-call-overhead.md)
- [Failures as a query](decisions/trainer-failures.md)
- [Outages and crashes that look alike](decisions/trainer-outages.md)
- [The agent's rules for processes, checkpoints and failures at 0.5.0](decisions/trainer-overview.md)
- [Trainer processes and checkpoints](decisions/trainer-processes.md)
- [One version of a trainer per study](decisions/trainer-versions.md)
- [Training towards the next rung before the decision](decisions/training-ahead.md)
- [Trials across a roster change](decisions/trials-across-rosters.md)
- [Wrong results that the releases cannot show](decisions/undetectable-faults.md)
- [The unit of privacy](decisions/unit-of-privacy.md)
- [Offers that only split groups can release](decisions/useless-releases.md)
- [One virtual-time harness for the scheduler and the search](decisions/virtual-time-model.md)
- [The webhook: events from the fold, deliveries in the log](decisions/webhook.md)
- [Where the time goes](decisions/where-the-time-goes.md)

## Bugs

### Privacy budgets, charges and noise

- [`audit` reported a broken P0 after a ledger restore](bugs/budgets/audit-after-ledger-restore.md)
- [`audit` reported a broken P2 after a policy change](bugs/budgets/audit-after-policy-change.md)
- [`audit` ignored the releases under a site's former key](bugs/budgets/audit-omits-former-key.md)
- [An extension made the list of studies unreadable](bugs/budgets/budget-fraction-above-one.md)
- [A new key, or a slightly lower budget, gave users back their spent quota](bugs/budgets/changed-site-frees-quota.md)
- [A restored log lacked the sites' charges until the leases had ended](bugs/budgets/charges-await-leases.md)
- [A damaged index in the ledger's checkpoint skipped charges](bugs/budgets/checkpoint-index-without-checksum.md)
- [`create` ignored what studies with `total_noise` had spent](bugs/budgets/create-ignores-total-noise.md)
- [A site that declined a study inflated its extension's share](bugs/budgets/declining-site-inflates-share.md)
- [A study never ended once about K sites had budget left](bugs/budgets/endless-study-at-k-sites.md)
- [An `extend` soon after a restore was acknowledged with too small a share](bugs/budgets/extension-before-reports.md)
- [A raised quota reserved a share that another study had taken](bugs/budgets/freed-share-reserved-again.md)
- [Quotas omitted repeats, reported metrics and lost releases](bugs/budgets/holdings-omit-charges.md)
- [A late training's failure went uncharged](bugs/budgets/late-failure-uncharged.md)
- [The core left a late failure uncharged unless its first attempt was reported](bugs/budgets/late-failure-without-first-attempt.md)
- [Sites declined a study with `total_noise` that they could pay for](bugs/budgets/late-site-gets-no-share.md)
- [A restored ledger met the killed agent's WAL](bugs/budgets/ledger-restore-meets-wal.md)
- [`plan --kit` approved studies that could not share the budget](bugs/budgets/live-plan-ignores-the-sum.md)
- [A study that a restore had lost counted towards no quota](bugs/budgets/lost-study-has-no-owner.md)
- [A study exceeded a lowered limit](bugs/budgets/lowered-limit-exceeded.md)
- [One record fewer stalled a study](bugs/budgets/lowered-record-count-stalls.md)
- [A roster change let a study with `total_noise` take another user's share](bugs/budgets/new-roster-takes-share.md)
- [One site's retries let a study take another user's share](bugs/budgets/one-site-s-retries.md)
- [`plan` counted a site that would decline](bugs/budgets/plan-counts-declining-site.md)
- [`plan` silently ignored a misspelled column](bugs/budgets/plan-ignored-column.md)
- [A quarter of the trials has more than half the noise](bugs/budgets/quarter-trials-noise.md)
- [A raised `validation_records` inflated an extension's share](bugs/budgets/raised-records-inflate-share.md)
- [With `auc`, `record_cap` weighted by class counts](bugs/budgets/record-cap-class-counts.md)
- [Three waits for refunds ended a study as `budget_exhausted`](bugs/budgets/refunds-end-study.md)
- [A lost ledger was repriced with the current policy](bugs/budgets/repriced-ledger.md)
- [A retry's higher charge was never refunded](bugs/budgets/repriced-retry.md)
- [A small site declined the last evaluation that its study had reserved](bugs/budgets/reserved-share-rounding.md)
- [Retries took a study with `total_noise` past its quota](bugs/budgets/retries-exceed-quota.md)
- [The log charged a retried training twice](bugs/budgets/retry-charged-twice.md)
- [A refusal said that 1 is more than 1](bugs/budgets/rounded-free-fraction.md)
- [More studies, or repeats, gave a user more slots than the quota's priority](bugs/budgets/slots-beyond-priority.md)
- [Smaller added sites end a running study](bugs/budgets/small-sites-end-study.md)
- [A restored log never regained the sites' spending](bugs/budgets/spending-forgotten-after-restore.md)
- [An agent that returned after its standby overspent the budget](bugs/budgets/standby-agent-overspends.md)
- [A site on standby was charged 100 times its spending](bugs/budgets/standby-site-overcharged.md)
- [A study spent 92% of a late site's budget](bugs/budgets/study-exceeds-share.md)
- [`sensitivity` was wrong for tied scores](bugs/budgets/tied-sensitivity.md)
- [An upgrade ends a running study whose owner's quota has fallen](bugs/budgets/upgrade-ends-study-under-lower-quota.md)
- [Weights told every site each group's smallest record count](bugs/budgets/weights-reveal-record-counts.md)

### The dashboard

- [Conditional settings distorted the importances](bugs/dashboard/conditional-importance.md)
- [The dashboard mislabelled confirmations](bugs/dashboard/dashboard-confirmation-roles.md)
- [Four details of the dashboard differed from the documents or the CLI](bugs/dashboard/dashboard-details.md)
- [A filter missed the best trials](bugs/dashboard/dashboard-filtered-sample.md)
- [The dashboard omitted confirmations](bugs/dashboard/dashboard-omitted-confirmations.md)
- [The dashboard showed 1.0 for a setting of 0.9999](bugs/dashboard/dashboard-rounded-setting.md)
- [Signing out left the other replicas signed in](bugs/dashboard/dashboard-sign-out.md)
- [The dashboard called old figures live](bugs/dashboard/dashboard-stale-figures.md)
- [A setting without an effect had an importance of 64%](bugs/dashboard/importance-of-noise.md)
- [Importance denied real effects](bugs/dashboard/importance.md)
- [An infeasible trial was shown as the winner](bugs/dashboard/infeasible-winner.md)
- [The dashboard misdescribed the intervals of reported metrics](bugs/dashboard/metric-interval-footnote.md)
- [Smaller faults of the dashboard](bugs/dashboard/smaller-faults.md)
- ["Time left" stayed at 0 s](bugs/dashboard/time-left.md)

### Kits, rosters, certificates and installation

- [Added sites had the weight 1 in a study with `record_cap`](bugs/deployment/added-sites-full-weight.md)
- [`add-site` ignored the site list's `group` column](bugs/deployment/added-sites-ignore-groups.md)
- [Added sites were on standby in a dataset that they all hold](bugs/deployment/added-sites-miss-dataset.md)
- [An altered kit passed `kit install --fingerprint`](bugs/deployment/altered-kit.md)
- [A damaged `authority.json` was signed into the kits](bugs/deployment/damaged-authority.md)
- [`kit install` could not repair a damaged trust root](bugs/deployment/damaged-kit-not-repaired.md)
- [A damaged kit replaced a working one](bugs/deployment/damaged-kit.md)
- [`kit install` did not repair a user table with one wrong digit](bugs/deployment/damaged-user-table.md)
- [The roster and the policy spelled a dataset differently](bugs/deployment/dataset-name-spelling.md)
- [Deleting a lock file admitted a second agent](bugs/deployment/deleted-lock-file.md)
- [A revocation that dissolved the last group ended every study (they now wait; P0 forbids more)](bugs/deployment/dissolved-last-group.md)
- [A first installation accepted a kit from before a revocation](bugs/deployment/fingerprint-accepts-older-kit.md)
- [A study waits although K sites respond (open: the documented form of P0 forbids a fix)](bugs/deployment/k-sites-without-groups.md)
- [`kit show` printed a received kit's control codes](bugs/deployment/kit-control-codes.md)
- [A replaced replica stayed trusted after a lost renewal](bugs/deployment/lost-renewal-stays-trusted.md)
- [A replaced replica stayed trusted with a serial number that no list could name](bugs/deployment/lost-replacement-stays-trusted.md)
- [`required_mates` checked names, not keys](bugs/deployment/mates-bound-by-name.md)
- [A site list without a dataset was signed, and the dataset kept its members](bugs/deployment/omitted-dataset.md)
- [An outdated authority.json reinstated a revoked token](bugs/deployment/outdated-authority.md)
- [An outlier's new key raised an extension's share](bugs/deployment/outlier-with-new-key.md)
- [A policy's `when` conditions were not enforced](bugs/deployment/policy-conditions.md)
- [`kit install` accepted a certificate that was not yet valid](bugs/deployment/postdated-certificate.md)
- [The recovery of an outdated `authority.json` undid a renewal](bugs/deployment/recovery-reverts-renewal.md)
- [New keys for a whole group changed its weight in a running study](bugs/deployment/rekeyed-group-loses-weight.md)
- [Repeating lost changes in another order forked the roster, and let an older kit pass](bugs/deployment/reordered-recovery.md)
- [A lying coordinator could repeat a release under the next roster](bugs/deployment/repeat-under-next-roster.md)
- [Members refused every kit after a repeated replacement](bugs/deployment/repeated-replacement-refused.md)
- [Replacing a key accepted the key that it revoked](bugs/deployment/replaced-key-added-again.md)
- [A site could not return with its key, and a new key put others on standby](bugs/deployment/returning-site.md)
- [A roster change abandoned one dataset's open evaluations](bugs/deployment/roster-change-abandons-dataset.md)
- [A roster change abandoned a committed round](bugs/deployment/roster-change-loses-round.md)
- [A roster change altered an ended study's metrics and notice](bugs/deployment/roster-changes-ended-study.md)
- [The status counted connected sites over all datasets](bugs/deployment/status-ignores-datasets.md)
- [`add-site` signed a roster that every site refuses](bugs/deployment/unannounced-consent.md)
- [One site's profile ended leaders, or blocked every `create`](bugs/deployment/unbounded-profile.md)
- [Unclosed brackets in allowed_studies blocked the leader](bugs/deployment/unclosed-brackets.md)

### The manual and the changelog

- [The changelog of 0.5.0 overstated five fixes](bugs/docs/changelog-overstates-fixes.md)
- [The manual and the help texts disagreed](bugs/docs/documents-disagree.md)
- [The manual of 0.5.0 dropped promises and lost comparisons](bugs/docs/promises-dropped-from-manual.md)

### The CLI, the API, the client and input files

- [Requests without a token slowed the leader](bugs/interfaces/anonymous-requests.md)
- [`Client.close()` blocked another thread](bugs/interfaces/client-close-hangs.md)
- [Concurrent calls of one client reported a healthy replica as unavailable](bugs/interfaces/client-queue-counts-as-outage.md)
- [A completed comparison showed "0 of 2 trials"](bugs/interfaces/comparison-counts-no-trial.md)
- [Compressed requests without a token deposed the leader](bugs/interfaces/compressed-request.md)
- [Documents contradicted each other, and two statements did not hold](bugs/interfaces/contradicting-documents.md)
- [`create` accepted another definition under a used name](bugs/interfaces/create-with-equal-choices.md)
- [A delayed `create` or `enqueue` could succeed after its retry was refused](bugs/interfaces/delayed-create-after-refusal.md)
- [A deposed leader answered 404](bugs/interfaces/deposed-leader-404.md)
- [Exports changed the choices of a setting](bugs/interfaces/exported-choices.md)
- [Exports and the progress misled](bugs/interfaces/exports-and-progress.md)
- [An extension after a study's end promoted a pruned trial](bugs/interfaces/extension-promotes-a-pruned-trial.md)
- [A failover discarded a slow import](bugs/interfaces/failover-discards-import.md)
- [Float choices for an integer setting blocked a trainer everywhere](bugs/interfaces/float-for-integer-setting.md)
- [A forked `Client` hung](bugs/interfaces/forked-client.md)
- [Frequent extensions kept a study from starting trials](bugs/interfaces/frequent-commands-starved-a-study.md)
- [A conditional parent bypassed a policy's condition](bugs/interfaces/inactive-parent-passes-condition.md)
- [A trainer got an integer where its policy allows only floats](bugs/interfaces/integer-for-float-setting.md)
- [An interrupted `rehearse` exited with 1](bugs/interfaces/interrupted-rehearsal.md)
- [A delayed request undid a later one](bugs/interfaces/late-request.md)
- [A project's own module crashed the rehearsal's coordinator](bugs/interfaces/local-module-crashes-rehearsal.md)
- [A message that took over 30 s ended its connection](bugs/interfaces/long-message.md)
- [/metrics answered 503 while a replica reloaded its state](bugs/interfaces/metrics-during-reload.md)
- [No site could serve the choice `None`](bugs/interfaces/none-choice.md)
- [The Optuna export refused fine steps](bugs/interfaces/optuna-fine-step.md)
- [One site escaped the rate limits](bugs/interfaces/rate-limit-gaps.md)
- [A WebSocket without a protocol version had no limits](bugs/interfaces/refused-version-unmetered.md)
- [`evaluate` refused `epochs=3.0`, and `exp(log(0.1))` with `high = 0.1`](bugs/interfaces/rounded-request-values.md)
- [An empty backup and a NaN limit were accepted](bugs/interfaces/silent-empty-input.md)
- [A study blamed its search while the disks of sites hung](bugs/interfaces/silent-sites-blame-the-search.md)
- [A client with `allow_stale` lost a pause](bugs/interfaces/stale-client-drops-change.md)
- [Each leader restarted the webhook's stall timer](bugs/interfaces/stall-timer-restarts.md)
- [`site status` showed an earlier agent's connections](bugs/interfaces/status-of-earlier-agent.md)
- [A truncated export exited with 0](bugs/interfaces/truncated-output.md)
- [`wait_for_study` returned a cancelled study before its result was final](bugs/interfaces/wait-returns-before-final-result.md)
- [The webhook dropped events, and missed stalls](bugs/interfaces/webhook-drops-events.md)

### Stated limits, and slow disks and links

- [One study with chained conditions blocked each leader in turn](bugs/limits/chained-conditions.md)
- [Forty concurrent creations nearly all failed](bugs/limits/concurrent-creations.md)
- [A creation's time grew with the studies times the open evaluations](bugs/limits/costly-creation.md)
- [Every step read all sites' statuses of all offers](bugs/limits/every-offer-read.md)
- [A site was disconnected during a long message](bugs/limits/long-download-disconnects-site.md)
- [A long queue of configurations slowed every step](bugs/limits/long-queue.md)
- [A study without a dataset blocked the leader](bugs/limits/many-datasets.md)
- [Rounds' fixed costs take a saturated processor or link](bugs/limits/overload-collapse.md)
- [Admission was quadratic in the running studies](bugs/limits/quadratic-admission.md)
- [Pause and resume exceed the limit of running studies](bugs/limits/resume-exceeds-running-studies.md)
- [The searches filled slow links between the replicas](bugs/limits/search-traffic.md)
- [A site with syncs of 0.4 s fell further and further behind](bugs/limits/slow-site-syncs.md)
- [A starved follower kept its searches](bugs/limits/starved-follower.md)

### The replicated log, failover, clocks and restores

- [A return to the replicas' own etcd members never started](bugs/log/abandoned-etcd-member.md)
- [A majority could not return from an aborted move to another etcd](bugs/log/aborted-etcd-move.md)
- [`log backup` failed on a read-only disk](bugs/log/backup-from-read-only-disk.md)
- [A cancelled search request logged an error on the follower](bugs/log/cancelled-search-request.md)
- [A leader that lacked sites for its check of the log never handed over](bugs/log/check-blocks-handover.md)
- [A replica with corrupt data exited instead of rejoining](bugs/log/corrupt-replica-exits.md)
- [One `create` ended a majority of the replicas](bugs/log/create-ends-replicas.md)
- [A damaged archive stopped a healthy replica](bugs/log/damaged-archive-stops-peer.md)
- [A damaged cache ended the leader's process](bugs/log/damaged-cache-ends-leader.md)
- [A damaged cache forked the leader's hash chain](bugs/log/damaged-cache-forks-chain.md)
- [A healthy replica exited because of another's etcd member](bugs/log/diverged-remote-member.md)
- [A rollback that nothing shows repeats a release at a small K](bugs/log/empty-start-repeats.md)
- [One `enqueue` into an ended study crashed every leader, and skipped the budget checks](bugs/log/enqueue-into-archived-study.md)
- [An error in one study could end every term, or every replica](bugs/log/error-in-one-study.md)
- [etcd's ports accepted TLS 1.2](bugs/log/etcd-accepts-old-tls.md)
- [etcd did not start on a Python that needs `LD_LIBRARY_PATH`](bugs/log/etcd-environment.md)
- [An exported log showed a site the other sites' profiles](bugs/log/exported-log-has-profiles.md)
- [An exported log was readable by every local user](bugs/log/exported-log-mode.md)
- [One hung etcd member stopped the consortium](bugs/log/external-etcd-hung-member.md)
- [An isolated leader kept its term through an external etcd](bugs/log/external-etcd-isolated-leader.md)
- [A rolling move to another etcd gave two leaders](bugs/log/external-etcd-move.md)
- [A restore with an external etcd hung silently](bugs/log/external-etcd-restore.md)
- [One false report of a lost entry ends unfinished trials](bugs/log/false-lost-entry.md)
- [A few wrong clocks ended a study](bugs/log/few-clocks-end-study.md)
- [A fixed margin of 1 s made deadlines early](bugs/log/fixed-clock-margin.md)
- [Followers of an idle consortium stayed on a hung etcd member](bugs/log/followers-on-hung-etcd-member.md)
- [Two releases after their deadlines](bugs/log/late-release-after-clock-fault.md)
- [Late releases after a step back of the wall clocks](bugs/log/late-release-after-step-back.md)
- [A site that missed a restore under 0.3.0 pruned later trials](bugs/log/late-site-after-upgrade.md)
- [A site that returned after an old restore pruned later trials](bugs/log/late-site-prunes-trials.md)
- [An outage counted towards a `max_seconds` that was added later](bugs/log/later-max-seconds-counts-outage.md)
- [A leader without progress kept its term](bugs/log/leader-without-progress.md)
- [An outage of most replicas counted towards `max_seconds`](bugs/log/leaderless-time-counts.md)
- [A pending roster granted leases before the check of the log](bugs/log/lease-before-check.md)
- [One flipped bit hid a single replica's last entries](bugs/log/log-loses-last-entries.md)
- [Moving back to an earlier etcd stopped the consortium, or forked its log](bugs/log/move-back-to-earlier-etcd.md)
- [A move to another etcd lost an acknowledged entry](bugs/log/move-loses-unarchived-entry.md)
- [Two repairing replicas waited for each other](bugs/log/mutual-log-repair.md)
- [A pause of the only replica counted towards `max_seconds`](bugs/log/paused-leader-uses-max-seconds.md)
- [A pending roster released a total that lost entries had abandoned](bugs/log/pending-roster-releases-abandoned-total.md)
- [A rejoining member took its removed voter's ID](bugs/log/rejoin-under-removed-id.md)
- [A killed learner resumed, and never learned of its removal](bugs/log/removed-learner-resumes.md)
- [A log repair took the quorum from the cluster](bugs/log/repair-removes-quorum.md)
- [A repair that could not finish took a replica out of the quorum](bugs/log/repair-without-a-copy.md)
- [A restore released the same trial and rung again](bugs/log/repeated-releases.md)
- [After a reboot, sites with replaced keys did not count in the check of the log](bugs/log/replaced-keys-block-check.md)
- [The steps to replace a replica discarded a single replica's log](bugs/log/replaced-single-replica.md)
- [A replaying replica won the election](bugs/log/replaying-replica-elected.md)
- [A replica's resident size grows by more than 17 kB per ended study (partly fixed)](bugs/log/resident-memory.md)
- [A replica that kept restarting delayed another's rejoin](bugs/log/restarting-learner.md)
- [After the upgrade, releases that a restore under 0.3.0 had lost were repeated](bugs/log/restore-before-upgrade.md)
- [A restore pruned trials that a site could still start](bugs/log/restore-ignores-leases.md)
- [A restore left the shared models behind](bugs/log/restore-leaves-models.md)
- [The prunes of a restore stalled every study](bugs/log/restore-stalls-studies.md)
- [A restore of only `etcd/data` lost committed entries](bugs/log/restored-etcd-data.md)
- [A retracted report still counted towards a rollback](bugs/log/retracted-rollback-report.md)
- [One revision of a study had two values](bugs/log/revision-with-two-values.md)
- [A rollback of every replica released a trial and rung again](bugs/log/rollback-repeats-release.md)
- [Replicas with one wrong time source abandoned open evaluations](bugs/log/shared-wrong-clock.md)
- [A leader kept its term during its shutdown](bugs/log/shutdown-keeps-term.md)
- [A single replica could not return to an external etcd](bugs/log/single-replica-returns-to-etcd.md)
- [Slewed followers advanced the time while the sites were absent](bugs/log/slew-during-unconfirmed-time.md)
- [A follower whose clock was once slewed moved the log's time](bugs/log/slewed-follower-moves-time.md)
- [One site with a slow clock hid an outage](bugs/log/slow-first-site-hides-outage.md)
- [Slow handshakes let any forward step expire the deadlines](bugs/log/slow-handshake-admits-any-step.md)
- [Two slow learners removed each other](bugs/log/slow-learners.md)
- [A replica on a slow link never caught up](bugs/log/slow-link-catch-up.md)
- [With syncs of 1 s, a responding majority elected no leader](bugs/log/slow-majority-has-no-leader.md)
- [One slow disk of three stopped the log after a restart of the leader](bugs/log/slow-member-keeps-raft-leadership.md)
- [Small steps of the wall clock added up](bugs/log/small-clock-steps-add-up.md)
- [An empty replica answered that there were no studies](bugs/log/stale-read-of-empty-replica.md)
- [An export for one site named the sites whose trainers were suspended](bugs/log/stall-notice-names-sites.md)
- [A leader was not confirmed during a snapshot of 2,000 studies](bugs/log/starved-leader-during-snapshot.md)
- [The log's time fell behind in a suspension](bugs/log/suspended-leader-clock.md)
- [`log restore` accepted a truncated backup](bugs/log/truncated-backup.md)
- [Two leaders acknowledged commands into different logs](bugs/log/two-leaders-after-rollback.md)
- [One failed request delayed a failover by 4 s](bugs/log/unconfirmed-term-delays-failover.md)
- [A rollback that no reachable replica can know of](bugs/log/unknown-rollback.md)
- [Damage to old log entries stayed unnoticed until no copy was left](bugs/log/unread-log-damage.md)
- [Syncs of varying duration restarted the etcd members again and again](bugs/log/varying-syncs-restart-members.md)

### Checkpoints and stored models

- [A site exported an abandoned confirmation's model](bugs/models/abandoned-confirmation-exported.md)
- [A site that missed a whole study got no model](bugs/models/absent-site-no-model.md)
- [Sites reported results for untrusted models that they could not pay for](bugs/models/abstention-after-result.md)
- [An alarm's sync revealed that an untrusted model had failed on a record](bugs/models/alarm-timing-reveals-block-failure.md)
- [A backup that lacked space for its models looked complete](bugs/models/backup-without-space-for-models.md)
- [One record failed every later block of an untrusted model](bugs/models/block-leaves-temporary-files.md)
- [A trial resumed from a checkpoint whose bytes had changed](bugs/models/checkpoint-damage-keeps-sizes.md)
- [A trainer that looked for its newest checkpoint file got an older one](bugs/models/checkpoint-file-times.md)
- [A model that changed before its digest was exported](bugs/models/damage-before-model-digest.md)
- [A damaged model was never trained again](bugs/models/damaged-model-not-retrained.md)
- [A damaged row of the study table was overwritten without an alarm](bugs/models/damaged-row-overwritten.md)
- [One damaged `study.json` stopped the agent](bugs/models/damaged-study-record.md)
- [A diverged training's checkpoint was resumed](bugs/models/diverged-checkpoint.md)
- [A diverged model displaced an intact repeat](bugs/models/diverged-model-displaces-repeat.md)
- [Results and models of earlier releases were exported without their warnings](bugs/models/earlier-results-without-warning.md)
- [SIGTERM committed an emptied checkpoint](bugs/models/emptied-checkpoint.md)
- [A diverged model of 0.3.0 was exported before the agent's first start](bugs/models/export-before-upgraded-start.md)
- [An exported model had a dangling link](bugs/models/exported-relative-link.md)
- [Downloads that failed on the network stalled a study silently](bugs/models/failed-downloads-stall-silently.md)
- [The forecast counted a site that could not pay](bugs/models/forecast-counts-distrusting-site.md)
- [A trial resumed from another study's checkpoint](bugs/models/foreign-checkpoint.md)
- [A half-deleted checkpoint was resumed](bugs/models/half-deleted-checkpoint.md)
- [An unconfirmed rehearsal had no model, and a Slurm site's model a dangling link](bugs/models/incomplete-exports.md)
- [Jobs were withheld, unlimited or out of order](bugs/models/job-order-and-leases.md)
- [A joint study with a constraint failed](bugs/models/joint-study-with-constraint.md)
- [A late first winner deleted an extension's confirmed model](bugs/models/late-winner-deletes-model.md)
- [A winner that was trained later lacked its study's metrics](bugs/models/late-winner-metrics.md)
- [A winner that was trained after its study had another seed](bugs/models/late-winner-seed.md)
- [Sites exported the model of a lost study of the same name](bugs/models/lost-study-model.md)
- [A wider policy did not bring the winner of a missed study](bugs/models/missed-study-narrow-policy.md)
- [A site trains no winner of a study without a `study.json`](bugs/models/missing-study-record.md)
- [A confirmed model was lost across file systems](bugs/models/model-across-file-systems.md)
- [The time of a model's copy showed that a confirmation had not diverged](bugs/models/model-copy-shows-divergence.md)
- [`model.json` had other settings than the exported model](bugs/models/model-description-types.md)
- [A model with a changed link was exported](bugs/models/model-link-target.md)
- [Mount points counted as the store, and a lost table had the only result](bugs/models/mount-points-and-lost-results.md)
- [The mount poll recreated a `studies/` that was being moved](bugs/models/mount-poll-recreates-studies.md)
- [A partly restored model displaced its replacement](bugs/models/partly-restored-model.md)
- [A narrower policy deleted the winner's model](bugs/models/policy-edit-loses-winner.md)
- [A store with free space deleted a later result's file](bugs/models/provisional-result-without-file.md)
- [Every site trained a pruned trial after a cancellation](bugs/models/pruned-winner-trained.md)
- [A read-only directory in a checkpoint was never deleted](bugs/models/read-only-checkpoint.md)
- [The only copy of a recommended model was deleted after an hour](bugs/models/recommended-model-is-deleted.md)
- [Released repeats were discarded, and the winner retrained](bugs/models/repeats-discard-models.md)
- [A study blamed its workers when the replicas could not store a model](bugs/models/replica-cannot-store-model.md)
- [Sites exported the winner of a lost extension](bugs/models/restored-log-keeps-winner.md)
- [A restored `study.json` exported a former winner](bugs/models/restored-record-former-winner.md)
- [The result pooled the releases of two different files](bugs/models/result-pools-two-files.md)
- [A roster change discarded finished rungs](bugs/models/roster-change-discards-checkpoint.md)
- [The check for save markers blocked an upgraded site, or failed silently](bugs/models/save-marker-check-at-upgrade.md)
- [A joint study's best score was a forecast that its file did not have](bugs/models/score-of-a-lower-rung.md)
- [The check of a template and the scoring of a model differed](bugs/models/shared-model-arguments.md)
- [A site hid failed downloads, or exited at one](bugs/models/site-cannot-download.md)
- [One flipped bit changed exported settings, or a release](bugs/models/site-files-without-checksum.md)
- [A stray file dropped an intact confirmed model](bugs/models/stray-file-drops-model.md)
- [One joint study filled the store with its own models](bugs/models/study-fills-store.md)
- [Uploads and copies never finished on slow links](bugs/models/transfers-on-slow-links.md)
- [Sites that could not store a model stalled a study silently](bugs/models/unstorable-model-stalls-silently.md)
- [One model with another layout ended every worker](bugs/models/unusable-model-stops-workers.md)
- [Models of 0.3.0 were misjudged around a copy or restore](bugs/models/upgrade-during-restore.md)
- [A diverged winner of 0.3.0 was exported as an empty model](bugs/models/upgrade-exports-empty-model.md)
- [The upgrade withheld a model with the worst metric](bugs/models/upgrade-withholds-model.md)
- [A damaged model of 0.3.0 was exported](bugs/models/upgraded-model-unverified.md)
- [The winner's training was not retried](bugs/models/winner-not-retried.md)
- [A pending winner was trained outside the policy](bugs/models/winner-outside-policy.md)
- [The worker deleted a model's own metadata](bugs/models/worker-drops-metadata.md)
- [A worker exited although its trainer worked](bugs/models/worker-exits-needlessly.md)
- [A worker signed the last checkpoint of a diverged training](bugs/models/worker-signs-diverged-training.md)

### The search and a study's result

- [An abandoned confirmation made its configuration run again](bugs/results/abandoned-confirmation-repeats-trial.md)
- [A study completed without the trials that were enqueued after its end](bugs/results/abandoned-enqueued-trials.md)
- [A rarely measured group broke a confirmed constraint](bugs/results/absent-group-breaks-constraint.md)
- [A confirmation awaited an absent site without a notice](bugs/results/absent-site-wait-has-no-notice.md)
- [A study never trained its baseline](bugs/results/baseline-never-trained.md)
- [The baseline took an extension's only confirmation](bugs/results/baseline-takes-extension-confirmation.md)
- [The baseline won a comparison that was never made](bugs/results/baseline-without-rival.md)
- [Connected sites were named offline](bugs/results/busy-sites-named-offline.md)
- [A change of the sites in the middle of a study decided which trial won](bugs/results/changed-sites-bias-search.md)
- [A command's container could hide a common seed](bugs/results/command-hides-common-seed.md)
- [`confirm` after failed confirmations repeated only a poor trial](bugs/results/confirm-after-failures-repeats-poor-trial.md)
- [Confirmations over different sites were compared](bugs/results/confirmations-of-former-sites.md)
- [A constraint bounded an undisclosed weighted mean](bugs/results/constraint-bounds-weighted-mean.md)
- [Four more ways in which an extreme group misled a constraint or a comparison](bugs/results/constraint-of-an-extreme-group.md)
- [A converged search had no candidate that the slow group prefers](bugs/results/converged-candidates.md)
- [Settings that crash one site won a study without a baseline](bugs/results/crashing-settings-win.md)
- [Every confirmation awaited a dead site anew](bugs/results/dead-site-delays-every-confirmation.md)
- [A discrete study never trained the configurations that the sites had declined](bugs/results/declined-configurations-count-as-tried.md)
- [A `confirm` that no site could serve made a confirmed result provisional](bugs/results/declined-confirm-demotes-result.md)
- [Declined confirmations used up `max_epochs`](bugs/results/declined-evaluations-use-epochs.md)
- [A connected site that declined a study was named offline](bugs/results/declining-site-named-offline.md)
- [A study recommended settings that it had seen diverge](bugs/results/diverged-recommendation.md)
- [A study in which every training diverged was confirmed](bugs/results/diverged-study-is-confirmed.md)
- [One offline site hid its whole group](bugs/results/down-weighted-group-counts-as-measured.md)
- [An abandonment by a dropout counted against the settings](bugs/results/dropout-abandonment-blames-settings.md)
- [A dropout reversed the verdict of `evaluate`](bugs/results/dropout-reverses-comparison.md)
- [A short outage wasted a comparison's budget](bugs/results/dropout-wastes-comparison.md)
- [A peak at the first rung displaces the optimum (open)](bugs/results/early-peak-displaces-optimum.md)
- [An enqueued parent without its conditional setting was refused at random](bugs/results/enqueued-conditional-setting.md)
- [Acknowledged enqueued configurations never ran](bugs/results/enqueued-never-run.md)
- [An enqueued configuration ran again although the search had tried it](bugs/results/enqueued-repeats-proposal.md)
- [A study uses more epochs than successive halving](bugs/results/epochs-exceed-halving.md)
- [`extend --max-seconds` was refused after the last trial's start](bugs/results/extend-seconds-refused.md)
- [An extension after `study_budget` succeeded and did nothing](bugs/results/extension-after-study-budget.md)
- [An extension found better trials, and kept the former result without a notice](bugs/results/extension-cannot-confirm.md)
- [`extend` removed missing repeats from the notice](bugs/results/extension-drops-missing-repeats.md)
- [After `extend`, the result ignored what the repeats had measured](bugs/results/extension-forgets-repeats.md)
- [An extension ended with its earlier, far worse result](bugs/results/extension-keeps-old-result.md)
- [The notice's extension did not train the baseline of a study with one rung](bugs/results/extension-omits-baseline.md)
- [A slightly higher limit was accepted, and ran nothing](bugs/results/extension-runs-nothing.md)
- [A site that started to fail made worse settings win](bugs/results/failing-site-keeps-worse-settings.md)
- [A measurement that grows with the epochs had narrow forecasts far below its value](bugs/results/growing-measurement.md)
- [A finished study idled until `max_seconds`](bugs/results/idle-study-awaits-max-seconds.md)
- [A large common overfit discards the confirmed optimum (open)](bugs/results/large-overfit-discards-confirmation.md)
- [A preference that only the last rung has was ruled out by the first](bugs/results/last-rung-preference.md)
- [A plateau was detected `concurrent_trials` too late](bugs/results/late-plateau.md)
- [A silent site's result delayed its replacement](bugs/results/late-replacement.md)
- [A few late sites made a study confirm cheap, worse settings](bugs/results/late-sites-select-cheap-settings.md)
- [A site that lost its confirmation counted as finished](bugs/results/lost-training-counts-as-finished.md)
- [A definition with 30,000 configurations blocked each leader](bugs/results/many-enqueued.md)
- [A small `max_epochs` omitted the baseline](bugs/results/max-epochs-omits-baseline.md)
- [Four answers about a study that were wrong](bugs/results/misleading-waits-and-ends.md)
- [The interval treated late sites as random dropouts](bugs/results/missing-sites-in-interval.md)
- [Noisy confirmations left a study without a result](bugs/results/noise-withholds-result.md)
- [A release of pure noise decided a study's result](bugs/results/noisy-release-as-evidence.md)
- [A noisy result used only its highest confirmations](bugs/results/noisy-result-selects-confirmations.md)
- [An outage hid an extension's narrow optimum](bugs/results/outage-hides-narrow-optimum.md)
- [Repeats during an outage hid the variance between seeds](bugs/results/outage-hides-seed-variance.md)
- [The Pareto front contradicted the releases and the recommendation](bugs/results/pareto-front-contradicts-releases.md)
- [Repeats at the fast sites outvoted the confirmation at all sites](bugs/results/partial-repeats-outvote-all-sites.md)
- [An early outage let a plateau end a study during its initial design](bugs/results/plateau-counts-abandoned-trials.md)
- [The `random` sampler favored releases without a slow, low group](bugs/results/random-sampler-favors-fast-sites.md)
- [A slow group's other preference was never tested](bugs/results/rarely-measured-group-prefers-other-settings.md)
- [A rejected replacement wins after the next command (open)](bugs/results/rejected-replacement-wins.md)
- [A notice said that released settings had no release](bugs/results/released-proposal-notice.md)
- [Acknowledged repeats were dropped](bugs/results/repeats-dropped.md)
- [Repeats exceed `max_epochs`](bugs/results/repeats-exceed-max-epochs.md)
- [Repeats left the baseline one short, and a high priority waited](bugs/results/repeats-one-short.md)
- [After `confirm`, crashing or unstable settings won](bugs/results/repeats-replacement-gaps.md)
- [The intervals of reported metrics omitted the seed](bugs/results/reported-metric-omits-seeds.md)
- [A search raised forever after two revocations](bugs/results/search-fails-after-revocations.md)
- [Split cohorts hid a slow group's preference](bugs/results/split-cohorts-hid-a-group.md)
- [The mates of an offline site counted as measured](bugs/results/split-members-count-as-measured.md)
- [One stopped site made a much worse baseline win](bugs/results/stopped-site-favors-baseline.md)
- [A paused or cancelled study ignored its last releases](bugs/results/stopped-study-ignores-releases.md)
- [An external request hung, and a comparison without files never ended](bugs/results/stuck-requests.md)
- [The summary said that no release had measured any site](bugs/results/summary-names-measured-sites.md)
- [An outage of trainers counted towards `max_seconds`](bugs/results/trainer-outage-uses-max-seconds.md)
- [An unconfirmed recommendation of the baseline had `is_baseline = false`](bugs/results/unconfirmed-baseline-flag.md)
- [An unconfirmed interval omitted the gain of rungs without a release](bugs/results/unconfirmed-interval-omits-later-gain.md)
- [An unconfirmed interval ignored a later divergence](bugs/results/unconfirmed-interval.md)
- [A group that missed one confirmation decided against the baseline](bugs/results/unequal-confirmation-cohorts.md)
- [Results were confirmed although a rival could be much better](bugs/results/unlikely-rivals.md)
- [A study did not name every site that it had not measured](bugs/results/unmeasured-sites-not-named.md)
- [A warm start paid again for its source's configurations](bugs/results/warm-start-repeats-source.md)
- [A warm-up was taken for a divergence](bugs/results/warm-up-taken-for-divergence.md)
- [Each winning rival trained again, one after the other](bugs/results/winning-rival-trains-again.md)

### Aggregation rounds, deadlines and scheduling

- [An abandoned total can be computed (open)](bugs/rounds/abandoned-total.md)
- [A total that was cancelled after its commit was unmasked, but not reported](bugs/rounds/cancelled-total.md)
- [One closed connection stopped the other sites' releases for 5 s](bugs/rounds/closed-connection-delays-plans.md)
- [A late handshake doubled the wait for a continued round](bugs/rounds/continued-round-timeout.md)
- [Sites took their own copies for congestion](bugs/rounds/copies-pause-themselves.md)
- [Declined offers used up a study's attempts](bugs/rounds/declined-offers-use-attempts.md)
- [Late sites in most groups cost evaluations their deadlines (open for short deadlines)](bugs/rounds/degraded-links.md)
- [A delayed `Hello` made sites withhold timely shares](bugs/rounds/delayed-hello-withholds-shares.md)
- [A deposed leader caused a rollback alarm](bugs/rounds/deposed-leader-handshake.md)
- [A deposed leader granted a lease with its `Sync`](bugs/rounds/deposed-leader-sync.md)
- [A study that ended two terms left a total that was unmasked but not reported](bugs/rounds/failing-study-loses-committed-total.md)
- [A faulty site leaked bits of its values, and could be counted without noise](bugs/rounds/faulty-site-leaks-bits.md)
- [One faulty site can shift a total or exclude a peer (partly fixed)](bugs/rounds/faulty-site.md)
- [A frozen worker stalled its studies](bugs/rounds/frozen-search-worker.md)
- [Each cut of a leader delayed the next handover](bugs/rounds/handover-backoff.md)
- [One hung training stopped every study, and no deadline started](bugs/rounds/hung-training-holds-deadlines.md)
- [A new leader aborted a round whose submissions were about to arrive](bugs/rounds/inherited-plan-timeout.md)
- [A killed gateway worker ended its replica](bugs/rounds/killed-gateway-worker.md)
- [A large batch excluded its study from the next small ones](bugs/rounds/large-batch-starves-study.md)
- [Late confirmers released a rung again under the next roster](bugs/rounds/late-confirmers-repeat-release.md)
- [The fault scenarios break P4 (open)](bugs/rounds/late-in-fault-scenarios.md)
- [A deadline of 1,000 s expired after 62 s, with its rank](bugs/rounds/long-deadline-expires-with-its-rank.md)
- [A study with long deadlines stopped the others](bugs/rounds/long-study-blocks-deadlines.md)
- [A leader hands over for a site that no replica reaches (open)](bugs/rounds/needless-handover.md)
- [Each new leader restarted an offer's timeout](bugs/rounds/offer-timeout-restarts.md)
- [New offers delayed the last attempts after an outage](bugs/rounds/offers-overtake-last-attempts.md)
- [A one-way cut behind a proxy took 12 s to notice](bugs/rounds/one-way-cut.md)
- [An outage uses up `max_seconds`](bugs/rounds/outage-uses-max-seconds.md)
- [One site on the previous roster kept moving the leader](bugs/rounds/outdated-site-moves-leader.md)
- [One cut link blocked the handover](bugs/rounds/partial-partition.md)
- [An update that failed halfway let the coordinator unmask one site](bugs/rounds/partial-update.md)
- [Preparations that awaited absent sites filled the pool](bugs/rounds/preparations-await-absent-sites.md)
- [A promoted confirmation gave sites different trainer calls under one digest](bugs/rounds/promoted-confirmation.md)
- [A promotion during a ledger write blocked the trial at that site](bugs/rounds/promotion-during-ledger-write.md)
- [A prune awaited a site of another dataset](bugs/rounds/prune-awaits-other-dataset.md)
- [A cut-off site started a pruned trial](bugs/rounds/pruned-trial-started.md)
- [A study's time ran out while it waited for its turn](bugs/rounds/queued-study-expires.md)
- [Reconnecting sites ended a study as "deadline too short"](bugs/rounds/reconnections-end-study.md)
- [A site that was once slow got no further search evaluation](bugs/rounds/recovered-site-gets-no-work.md)
- [A refused connection made the next attempt a retry](bugs/rounds/refused-connection-is-retry.md)
- [New sites could release an earlier roster's rung again](bugs/rounds/release-repeated-by-new-sites.md)
- [Leader faults in a row abandoned an evaluation](bugs/rounds/repeated-leader-faults.md)
- [A committed round was lost with 11 of 12 sites responding (open)](bugs/rounds/restarted-site-lacks-shares.md)
- [A site that kept restarting delayed the others](bugs/rounds/restarting-site-delays-rounds.md)
- [Restarts during a trainer's suspension use up `max_epochs` (open)](bugs/rounds/restarts-cancel-trials.md)
- [A returning site made a silent one count as present](bugs/rounds/returning-site-hides-silence.md)
- [One short cohort, or one expiry, cost a whole round its deadlines](bugs/rounds/round-fails-as-a-whole.md)
- [A coordinator could repeat a trial's seeds under each new roster](bugs/rounds/seed-repeats-under-new-roster.md)
- [A site with a hung disk sent shares after the deadline](bugs/rounds/shares-after-slow-write.md)
- [A study with limited slots replaced its abandoned trials for ever](bugs/rounds/short-deadline-with-limited-slots.md)
- [An agent once ended without a log line (not reproduced)](bugs/rounds/silent-agent-exit.md)
- [A test of the useful slot time passed only on its own seeds (open)](bugs/rounds/slot-share-target.md)
- [The first release after a failover takes 4 to 8 s](bugs/rounds/slow-first-release-after-failover.md)
- [A site that was too slow from the start was awaited for good](bugs/rounds/slow-site-always-awaited.md)
- [A slow start ended a healthy study](bugs/rounds/slow-start-ends-study.md)
- [A training within its deadline was restarted until it missed it](bugs/rounds/slow-training-is-restarted.md)
- [A site never reconsidered a decline for reserved budget](bugs/rounds/stale-reserved-decline.md)
- [Studies open nothing for 20 to 75 s (open for packet loss and 1,000 sites)](bugs/rounds/stalled-studies.md)
- [One study stopped every leader](bugs/rounds/study-stops-every-leader.md)
- [A trainer outage at one site stopped a study, and no deadline started](bugs/rounds/suspended-site-stalls-study.md)
- [Copies of a metric let the coordinator read a trial with one intact member (in part)](bugs/rounds/tracked-copies.md)
- [A worker that died during its result blocked its caller](bugs/rounds/worker-dies-during-result.md)

### Tests, the simulator and the promise checker

- [Four deliberately broken builds passed the seeds](bugs/testing/broken-builds-pass-the-seeds.md)
- [Checks that could not fail](bugs/testing/checks-that-cannot-fail.md)
- [Seeds that break P4 or stall (open)](bugs/testing/failing-seeds.md)
- [The checker reported declines that had a cause](bugs/testing/false-declines.md)
- [Tests that failed now and then](bugs/testing/intermittent-tests.md)
- ["invalid value encountered in matmul"](bugs/testing/matmul-warning.md)
- [The history harness's partitions left the replicas' gRPC connections open](bugs/testing/partitions-miss-grpc-sockets.md)
- [A pytest worker died while it reported an expected failure](bugs/testing/pytest-worker-dies-in-a-report.md)
- ["A deadline started late" was a false alarm of the checker (fixed)](bugs/testing/queued-dropout-reported-as-stall.md)
- [The script of bug 58 failed on its own expectation](bugs/testing/script-allows-too-few-confirmations.md)
- [The secrecy test matched a zero pad](bugs/testing/secrecy-test-matches-zero-pad.md)
- [No seed ran a packed roster, a command, or another kind of study](bugs/testing/seeds-omit-features.md)
- [A simulated site trained pruned trials after a blocked sync](bugs/testing/simulated-site-ignores-lease.md)

### Trainer processes, failures and versions

- [A kill lost an alarm](bugs/trainers/alarm-lost-by-kill.md)
- [`PYTHONPATH=$PYTHONPATH:lib` no longer imported from the working directory](bugs/trainers/appended-import-path.md)
- [One blocked trainer turned a study into noise](bugs/trainers/blocked-trainer-causes-noise.md)
- [A busy site never diagnosed a failure](bugs/trainers/busy-site-never-checks.md)
- [Changed code served studies without a check](bugs/trainers/changed-code-unchecked.md)
- [`code_files` omitted the files below a linked directory](bugs/trainers/code-files-omit-linked-directory.md)
- [The log of executed files refused ordinary trainers](bugs/trainers/code-log-refuses-ordinary-trainers.md)
- [One failure in a conditional branch blocked the whole trainer](bugs/trainers/conditional-probes.md)
- [Damage to a trainer's health record went unnoticed](bugs/trainers/damaged-health-record.md)
- [Different code had one version](bugs/trainers/different-code-with-one-version.md)
- [An edited program, or a module below `PROJECT_HOME`, scored a pinned study](bugs/trainers/edited-program-is-unnoticed.md)
- [The choices 1 and 1.0 counted as one](bugs/trainers/equal-choices-merged.md)
- [A file that was executed from its text was in no version](bugs/trainers/executed-text.md)
- [A training lost the data of objects that only a preloaded library held](bugs/trainers/frozen-library-objects.md)
- [Gaps in the fixes of checkpoints and models](bugs/trainers/gaps-in-trainer-fixes.md)
- [Preloading dropped a variable that was set only around an import](bugs/trainers/import-environment.md)
- [A killed agent did not count a failure](bugs/trainers/kill-loses-failure-count.md)
- [The last finite prediction decided whether a trial went on](bugs/trainers/last-record-ends-trial.md)
- [A disk stall let a pruned trial start](bugs/trainers/late-permission.md)
- [A launcher hid a container image, or a script that it ran](bugs/trainers/launcher-hides-image-and-script.md)
- [A launcher hid an installed trainer](bugs/trainers/launcher-hides-trainer.md)
- [Ordinary launch scripts gave a site its own version](bugs/trainers/launcher-syntax.md)
- [A study that spent a limit on failed trainings did not name them](bugs/trainers/limit-hides-trainer-failures.md)
- [A timeout in a long rung blocked the short rungs of all studies](bugs/trainers/long-rung-blocks-short-rungs.md)
- [Deleting `scratch/` stopped a site](bugs/trainers/lost-scratch-directory.md)
- [Hundreds of slots exceeded the descriptor limits](bugs/trainers/many-slots-exceed-descriptors.md)
- [The documents promised the worst score for mostly NaN predictions](bugs/trainers/mostly-nan-score.md)
- [One NaN prediction decided the next rung's `completed_epochs`](bugs/trainers/nan-threshold-decides-epochs.md)
- [An orphaned trainer wrote into the next training's checkpoint](bugs/trainers/orphaned-trainer.md)
- [A short outage during a diagnosis blocked the whole trainer](bugs/trainers/outage-blocks-trainer.md)
- [An outage during the first check blocked the trainer](bugs/trainers/outage-in-first-check.md)
- [After an outage, an evaluation had no retry, or endless ones](bugs/trainers/outage-retry-count.md)
- [A few outages blocked a trainer](bugs/trainers/outages-reach-failure-limit.md)
- [A killed agent's paused runner blocked the next agent](bugs/trainers/paused-runner.md)
- [Any edit of a trainer's entry unblocked its settings](bugs/trainers/policy-edit-unblocks-settings.md)
- [The traceback of a `torch.distributed` trainer had no frames](bugs/trainers/prefixed-traceback-has-no-frames.md)
- [A preloaded module's thread pool hung later trainings](bugs/trainers/preload-after-openmp.md)
- [Preloaded trainings shared a file's offset](bugs/trainers/preload-shares-files.md)
- [A proxy's password was printed, and hospitals' credentials failed](bugs/trainers/proxy-credentials.md)
- [A study blamed the search for code that had failed its check](bugs/trainers/refused-code-blamed-on-search.md)
- [An evaluation was abandoned as a trainer's suspension ended](bugs/trainers/resumed-trainer-abandons.md)
- [A finished training timed out during its runner's import](bugs/trainers/runner-import-timeout.md)
- [A sandbox trained every site on the policy directory's data](bugs/trainers/sandbox-shares-site-files.md)
- [A command's own shell script left the version](bugs/trainers/shell-script-taken-for-launcher.md)
- [A damaged score file ended a training slot](bugs/trainers/silent-slot.md)
- [A Slurm job resumed from an older file](bugs/trainers/slurm-file-times.md)
- [A Slurm job outlived a restart of the agent's host](bugs/trainers/slurm-job-outlives-host.md)
- [Small logits got a trainer refused](bugs/trainers/small-logits.md)
- [Trainings inherited an outdated directory from their runner](bugs/trainers/stale-runner.md)
- [An agent that stopped during its start lost its alarms](bugs/trainers/startup-alarms-lost.md)
- [A background task that raised an error stayed stopped](bugs/trainers/stopped-worker-is-not-restarted.md)
- [A traceback's exception type could quote a record](bugs/trainers/traceback-quotes-module-name.md)
- [A traceback without its message quoted a record](bugs/trainers/traceback-quotes-record.md)
- [Seconds of trainer failures ended a study for good](bugs/trainers/trainer-outage-ends-study.md)
- [Clearing the alarms kept the failure count](bugs/trainers/uncleared-failure-count.md)
- [Failures and hangs were free and unlimited](bugs/trainers/unlimited-failures.md)
- [Log-probabilities looked diverged, and padding got a trainer refused](bugs/trainers/valid-predictions-misjudged.md)
- [Identical files had different versions, depending on a library's location](bugs/trainers/version-depends-on-root-names.md)
- [A study was scored by code that its version did not cover](bugs/trainers/version-misses-executed-code.md)
- [Commands that selected different code had one version](bugs/trainers/words-select-other-code.md)
- [A wrapper lost the seed, and Lightning's ranks ran the runner](bugs/trainers/wrappers-and-ranks.md)
- [A Python file that the trainer writes failed every trial](bugs/trainers/written-python-file.md)
