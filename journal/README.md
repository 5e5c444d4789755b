# Journal

`decisions/` has one file per design decision: the problem, each option with its numbers, and the choice. `bugs/` has the causes and fixes of bugs.
An entry describes the code of its time. [The manual](../README.md#documentation) describes the present.

## Bugs

| Directory | Area |
|---|---|
| [budgets](bugs/budgets) | Privacy budgets, charges and noise |
| [dashboard](bugs/dashboard) | The dashboard |
| [deployment](bugs/deployment) | Kits, rosters, certificates and installation |
| [interfaces](bugs/interfaces) | The CLI, the API, the client and input files |
| [log](bugs/log) | The replicated log, failover, clocks and restores |
| [models](bugs/models) | Checkpoints and stored models |
| [results](bugs/results) | The search and a study's result |
| [rounds](bugs/rounds) | Aggregation rounds, deadlines and scheduling |
| [testing](bugs/testing) | Tests, the simulator and the promise checker |
| [trainers](bugs/trainers) | Trainer processes, failures and versions |

## Decisions

- [The cost of aggregation: CPU against Flower, and the link roofline](decisions/aggregation-cost.md)
- [The API, client and dashboard](decisions/api.md)
- [The baseline](decisions/baseline.md)
- [Batched rounds on the complete graph](decisions/batched-rounds.md)
- [The budget planner](decisions/budget-planner.md)
- [All bug scripts on one commit](decisions/bug-scripts-on-one-commit.md)
- [Campaign benchmarks](decisions/campaign-benchmarks.md)
- [Hiding each site across a campaign](decisions/campaign-leakage.md)
- [Promises of 0.3.0 that the fixes touched](decisions/changed-promises.md)
- [Checked totals](decisions/checked-totals.md)
- [Second check of the checkers' changes since 0.3.0](decisions/checker-changes-review.md)
- [AUC, balanced accuracy and sensitivity](decisions/clinical-metrics.md)
- [K and the share threshold](decisions/cohort-size-and-threshold.md)
- [How many evaluations wait for every site](decisions/complete-evaluations.md)
- [The result's interval](decisions/confirmation-interval.md)
- [Constraints and a second objective](decisions/constraints.md)
- [The coordinator's state, its snapshots, and what a site must remember](decisions/coordinator-state.md)
- [What the fixes of 0.4.0 and 0.5.0 cost](decisions/cost-of-fixes.md)
- [Deadlines under slow links, overload and failover](decisions/deadlines-under-stress.md)
- [Keys, kits and roster changes](decisions/deployment.md)
- [Shamir shares derived from the pair keys](decisions/derived-shares.md)
- [Reviews of designs against P0 and P1](decisions/design-reviews.md)
- [Deterministic simulation and the promise checker](decisions/deterministic-simulation.md)
- [Choosing the tutorial's model](decisions/digits-tutorial.md)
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
- [What one faulty site costs the others](decisions/faulty-sites.md)
- [The final stage's time](decisions/final-stage-time.md)
- [The default group size of a large roster](decisions/group-size.md)
- [Confirmations at hospitals, and the order of studies](decisions/hospital-confirmations.md)
- [Scheduling by predicted finish time](decisions/hospital-time.md)
- [An independent check of 0.5.0's promises](decisions/independent-promise-check.md)
- [Finishing a committed round with any K sites](decisions/late-plans.md)
- [What a failover, a handover and an outage cost a deadline](decisions/leader-handover.md)
- [The leader's step beside ended studies](decisions/leader-step-and-ended-studies.md)
- [What the code assumes of its libraries](decisions/library-assumptions.md)
- [Deadlines use a monotonic log time](decisions/log-time.md)
- [Testing the sites against a lying coordinator](decisions/lying-coordinator.md)
- [The noise sampler](decisions/noise-sampler.md)
- [Naming the tampered record](decisions/offline-audit.md)
- [Old disks: who may vote, and who may release](decisions/old-disks.md)
- [One fault model for real and virtual time](decisions/one-fault-model.md)
- [P4 by construction](decisions/p4-by-construction.md)
- [Judging P4 as it is worded](decisions/p4-in-the-checker.md)
- [Packed shares](decisions/packed-shares.md)
- [Compact plans](decisions/plan-compression.md)
- [Prediction layouts, and rounding in the sensitivity](decisions/prediction-layouts.md)
- [Review of the privacy rules of 0.3.0](decisions/privacy-review.md)
- [Independent review of the round protocol and of old disks](decisions/protocol-review.md)
- [A protocol version, and frozen encodings](decisions/protocol-version.md)
- [An extension's share follows late reports, instead of estimating them](decisions/provisional-shares.md)
- [Quotas: equal shares, kept in the log](decisions/quotas.md)
- [Where real processes lose time against the model](decisions/real-process-time.md)
- [Sites over real TCP](decisions/real-tcp.md)
- [Which trial a study recommends](decisions/recommendation.md)
- [Redundant connections on lossy links](decisions/redundant-connections.md)
- [The release path, and a failover at 1,000 sites](decisions/release-path.md)
- [Faults that operators cause: leadership, fencing, readiness, clocks and etcd](decisions/replica-operation.md)
- [A replica's reactions to faults at 0.5.0](decisions/replica-overview.md)
- [Starting an etcd member on an empty or old disk](decisions/replica-recovery.md)
- [Keeping the leader's thread free](decisions/replica-runtime.md)
- [The replicated log: etcd for the tail, SQLite for the archive](decisions/replicated-log.md)
- [Search spaces, exports, finish times and the dashboard](decisions/researcher-interface.md)
- [One rule for a study's result](decisions/result-rule.md)
- [The exposure bound across roster changes](decisions/roster-changes.md)
- [Datasets and regions in the roster](decisions/roster-datasets.md)
- [The interval of rounds yields to deadlines](decisions/round-interval.md)
- [Bringing rounds towards the limit of the links](decisions/round-pacing.md)
- [One round, one phase, one table](decisions/round-phases.md)
- [Finishing a committed round after a site's restart](decisions/round-secrets-on-disk.md)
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
- [Hiding each site in a small roster](decisions/small-rosters.md)
- [Complete graph or sparse graph](decisions/sparse-graph.md)
- [Dead and stalled connections](decisions/stalled-connections.md)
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
- [The unit of privacy](decisions/unit-of-privacy.md)
- [One virtual-time harness for the scheduler and the search](decisions/virtual-time-model.md)
- [The webhook: events from the fold, deliveries in the log](decisions/webhook.md)
