# Reviews of designs against P0 and P1

The reviewer (a model) wrote none of these designs. Unless a row names a run, it read them and looked for counterexamples on paper.

| Design | Verdict | Reason |
|---|---|---|
| [Packed shares](packed-shares.md) | Approved with conditions | A key of threshold K + 7 leaves K - 1 shares independent of it, so the quorum stays K. The site's code seals once across both forms, and never inspects a held share, which at 2 bytes would be an oracle for it. From about K + 3 messages a curious leader can open what the honest one cannot, so a round near its deadline must ask for the unpacked key. |
| Causes of failures in the log | Approved with a condition | Declines for budget, policy or version show other sites what they must not see, so they need the salted redaction. |
| Sharing a failed training's output | The last lines rejected | Trainers print their validation score just before they fail. Frames and the exception's type are approved, after the operator's consent to the exact bytes. |
| A site's report of its own scores | Approved | Nothing leaves the site, and the write follows the report whatever the score. |
| Speeds and slots in the API | Approved | They are listed metadata. A time per trial could show a divergence, so they stay averages over studies. |
| Tracked metrics and measurements | Approved with conditions | Each value is in the terms' digest, the rung's charge, the noise floor and the exposure. A diverged run without its measurement was a visible failure. One number, such as a peak memory over the validation records, can lack the charged sensitivity, which the documents must say. A suspected leak after a lost model was wrong: `limit_recovery` covers measurements too. |
| The bound of AUPRC | Approved | In a run of 6,000 random datasets with ties, one record changed the score by at most 0.79 of it. |
| A new leader continues prepared rounds, and planned ones of any size | Approved | A site repeats only stored bytes, and still accepts one plan per round id. Plans and resubmissions still follow `Sync` and the check for a rollback. A `Ready` before `Sync` has no value, and a restored lock still makes the site abstain. |
| Copies of round messages on further connections | Approved | A site's rules hold for any order of requests. Updates and leases are not copied, so a grant still follows the decisions before it (P3). Only the site's side was read. |
| Deadline masks, so that a round outlasts an expiry before its commit | Approved against P0 and P1, with conditions; the code was not read | A liar gets only today's view. The expired total must count as unmasked, so that it is never planned again. A holder must derive the pad's label itself, or it is an oracle for confirmation MACs. Any restore since the plan must still abort. It weakens P4's "nothing is released": one colluder, which the threat model allows, opens that total. A threshold of c + 1 would close that for about 2 kB per masker. |
| The decision on deadline masks | Only the threshold variant may land | Privacy outranks availability. |
| [Deadline ranks](expiring-evaluations.md#deadline-ranks) | Approved with conditions; the protocol, the engine and the changed tests were read | The argument also needs a site to seal only once, or two ranks would share the submission pads of a phantom survivor. That now has a test, as has a failover between the expiry and the commit. |
| [Weights in the plan](../bugs/budgets/small-sites-end-study.md) | Approved by another model, since the reviewer wrote it | The plan's digest covers them, they are equalized per group, the effective size is checked, and a changed record count is charged again. |
| [Shared models](shared-models.md) at the site: trust per study, one fixed time per block, and the charges' code | Approved with conditions; the download was not read | An evaluation's model must be write-once in the ledger, and no score may outlast its model or the policy under which it was computed. Results carry ids of one roster version, and a process has only one, so none reaches a reopened trial. Weights can exhaust memory on one record: the kernel now kills the trainer first, and the threat model states the rest. |
| A digest of the template's layout in a site's profile | Approved on its description | It depends on no record. The template's check before an untrusted model was reported to the reviewer after it had landed, and has no verdict. |

## Replaced tests

| Change | Verdict |
|---|---|
| The stall check awaits a queued training whose report is later withheld | Accepted after a tightening: the first version also excused a wait for a site that had started, and later declined |
| A region of abandoned confirmations now has late sites in its script | Accepted. The assertions are the same, and a new test shows that the real scheduler logs those sites |
| A provisional result after an outage has the reason `too_few_releases` | Accepted. The former reason belonged to the wrong winner |
| Removed marks of the result rule's tests, and the notice of a raised limit | Stricter. No input or bound changed |
| Shamir's test at the largest degree, and the mutation of the key's threshold | As strict. The test compares the same polynomial, in both forms |
| The rank test for packed rosters | Unchanged for unpacked ones. The packed oracle measures each threshold from the dealt shares, and counts any disclosed element as the whole secret |
| A new leader continues or aborts each round, instead of aborting all | As strict for the new rule, with the same mutation |
| The virtual link notices a cut as soon as the gateway's probe does | Accepted. A test ties the two together |
| [The stricter checkers](strict-checkers.md) | Read and accepted by another model, since the reviewer wrote them |
| The first plans of a new leader, and the reachable phases | Accepted. The first batch now leaves with `Sync`, and the later plans keep their bound |
| The digits tutorial runs in the sandbox | Weaker: it no longer runs separate replicas, kit requests or `site preflight`. Accepted, because its author names other tests for those, which were not read |
| Lightning may be preloaded | As strict for the new rule: each training's state must equal a new interpreter's. Both versions use stub libraries |

## Code that had no review

| Code | Verdict |
|---|---|
| The log's time in `Hello`, `Sync` and leases | No finding against P0, P1 or P2. At a site it only decides whether to *withhold* shares; no lock, charge, refund or confirmation reads it, and a lease runs from the site's own request. At the leader, a bound counts only if more than c sites reach it, and a jump moves the leases and the waits of a restore with it. |
| The same, against P4 | A lying coordinator can raise the sites' bounds until they restart. One lying site can make the leader accept a wall clock that is already ahead. Neither is covered by P4. |
| The same, as a timer | The echoed bound gives the coordinator the site's processing time without the network's jitter. That time depends on the noise sampler's rejections, not on a score, and host side channels are out of scope. |
| The refusal of an unpinned or changed trainer | No finding. The version is in the terms' digest, the code is checked before and after each call, and a mismatch does not depend on records. An empty `trainer_version` is refused, so it cannot skip the pin. The replaced test is stricter, and the other tests set `"any"` only for mock sites. |
| Awaiting no disputant outside the next round | No finding. It changes only when an evaluation closes, and each cohort still passes the sites' checks. |
| The bitmap of results in `Hello` | No finding. It repeats what `Ready` has disclosed, without a value. A plan is still refused before `Sync`, and checked against the ledger. |
| The log's time in every barrier answer | No finding. It is the bound that `Hello` has, and reveals the drift of the site's monotonic clock. |
| Reveal requests before `Sync` | No finding. A reveal still needs the stored round, the site's own confirmation and K confirmations of the same survivors. `Sync` only adds locks, which a lying coordinator can omit anyway. The request's `hello_time` decides only whether to withhold. |

## Tests that had been weakened without a review

| Test | Change |
|---|---|
| `test_operation.py` no longer required exactly two `study.ended` events | It requires them again, by name |
| `test_sandbox.py` let an ended study satisfy the wait for a release after the leader's death | A study that is created after that death must now get a result |
| The deterministic replica, seeds and verdict, which only their author had read whole | Stricter: a crash can now fall before every record, paused leaders also run with a frozen clock, and served times are checked |

## Seeds, the log's time and the models' mirror

| Change | Verdict |
|---|---|
| A secret seed per site | Approved. It is independent of the records, and derived only from what the plan's digest covers. It breaks the promise of 0.4.0 that all sites get one seed, which the changelog states. |
| A model's digest in the plan's terms | Approved on the condition that a site never changes an evaluation's model. Otherwise a liar swaps it after the target has scored, and all digests agree. |
| The log's mirror and the planner for untrusted models | Approved. The file store was not read. A cache of costs had omitted the trainer's name. |
| The template is scored before each untrusted model | Approved after it had landed. No supplier chooses those weights. Hostile weights that break a device on one record now show as a suspension, which is the stated channel through shared resources. |
| The clock tests after the fixes of late releases | As strict, or stricter. One failover test expects one abandonment, which its scenario causes by design, and names it. |
| A virtual link's queue drains at its current rate | Accepted. The former model kept a recovered link slow, so a part of the known issue of late trainings came from the simulator. Its test remains an expected failure under the row on overload. |
| The clock checker excuses only a step of the leader's own wall clock | Stricter: it had excused any difference between two leaders' clocks. |
| Two tests on real processes compared the seeds of different sites | Each seed must now equal the one that the site's key gives. A second model found that as strict. Their oracle calls the product's derivation, which `tests/site/test_seeds.py` checks. |
| The result benchmark draws a seed's effect per site | It follows the product, and makes sporadic divergence easier for every rule. The former case stays as `--common-seed`, and both are reported. |

## The leader's message order, and the models' file store

The reviewer wrote none of this code. It ran the first three rows at 64 and 68 sites, in the [history check](independent-promise-check.md#a-third-check-with-large-rosters).

| Code | Verdict |
|---|---|
| Plans and commits leave ahead of the offers (87d543fd) | No finding. A step that defers its offers also defers its update, its `Sync` and its grants, so a grant still follows every earlier decision (P3). A barrier counts for a prune only after the release's announcement. The deferral needs 2,000 open evaluations, so it was only read. |
| The order of `Sync`, late plans and repeated responses after a failover (a3d49153, 2baf3e67) | No finding. They only delay or omit messages, which a lying coordinator can do anyway (P0, P1). A site whose `Sync` is deferred gets no lease. |
| Repeated requests to a site that reconnects, and a `Lease` at the time's confirmation (21310aec) | No finding. That `Lease` precedes the step's update, but it has the barrier index 0. So it runs from the `Hello` that `Sync` has already answered, and extends nothing. |
| One `StudyShares` message for sites with equal shares (49dc1510) | No finding. The grouping key covers both inputs that differ between sites, so each site gets the same bytes as before. |
| The wait for a lease runs from the release, across failovers (b620af87) | No finding. Every grant after a release follows its announcement under any leader, and skipped seconds are added to the release's time, so they do not shorten the wait. |
| The models' file store, its handlers and the site's download | No finding against P0, P1 or P3. A site parses only the bytes that it has hashed, and a record names a file only after a majority has synced it. **One bug:** a file whose read failed with `EIO` was never repaired, and its upload never ended. |
| The same: limits that remain | A replica that finds a file at no responsive peer counts as ready while it copies that file later. One user's empty uploads can reserve the leader's 8 GiB for an hour. A cancelled study's model can be that of a rung that had opened without a release; its result is then unconfirmed. These were read, not run. |

| Replaced test | Verdict |
|---|---|
| Failed jobs excuse only their own evaluations; the samples read archived recommendations | Stricter |
| An untrusted model's lapsed lease; a paused study above its quota; the peers' clocks | As strict for the new rules |
| The coverage of repeats declares a common seed | Weaker, since an undeclared one left the suite. Both cases were restored, one as an expected failure. |
| A rival that will probably win trains at every site | Accepted: the policy was reversed on purpose. A failing new test was deleted, and after the review its branch too. |
| A silent leader's handover is 0.5 s sooner | The upper bound is stricter, and the lower one follows the removed delay. Seed 84020608 passes by chance, and other seeds keep its known issue. |

## The last changes of 0.5.0

A further reviewer (a model) wrote none of this code.

| Change | Verdict |
|---|---|
| A last attempt takes all the margin that raises no weight (85d0ff0f); a complete evaluation is as precise as K average sites (628d159a); a margin keeps a whole group (9f752601) | No finding against P0 or P1. They change only whom the leader assigns and plans, and each site still checks K, the effective size and its exposure. |
| A retry omits the silent sites (ac8c0ce4); last attempts under congestion (58269c93, 6bff130c) | No finding, for the same reason. A step that sends reveal requests first defers its update and its grants together (P3). |
| Last attempts without a wait for a margin (28a3c49e), fewer offers during a backlog (21ffaba1), and the pool's spare rounds, up to 02f3774d | No finding against P0 or P1. They decide when the leader offers, prepares and plans. No message and no rule of a site changed. |
| The log's time after a restart of all replicas, and a step that one site refutes (6bff130c) | No finding against P0 to P3: a jump moves the leases' waits with it, and six cuts under a lease ran on this code. Against P4, a site that a hypervisor pauses together with the only running replica can agree with its lagging clock, if few other sites have a bound. That was read, not run. |
| An untrusted model's block gets another period after a lapsed lease (3ce99a19) | No finding. The lease is read before the call, so no record of the block decides it. |
| The cached estimates and importances (b6fac2fe) | No finding. The key has the latest recommendation and the revision, and a study that does not run has the full version. |
| A paused study above its quota yields its share (1f1910ee) | **One bug:** `resume` ignored a study with `total_noise`, so two running studies held 156% of the budgets. 95f3df0d fixes it. |
| A constraint gets the share that the noise floor leaves (df1104fd) | Approved. No tracked metric has less noise than the score, and the sites charge from the terms. The review missed that an integer `total_noise` made it raise, which a test found (a727cc4e). |
| The shortcuts in the leader's closing rule and costs (b64c8327), and in a site's budget checks (a18265f1) | No finding against P2. The site's sums are the same, and the cache of costs compares every input of a cost. |
| A seed per site is assumed only on positive evidence (7450d932) | Approved. A function that is assumed to seed per site does not get the trial number. A command still does, which is a stated limit. |

| Replaced test | Verdict |
|---|---|
| The shares after a restore are compared at 22 lost releases each (ad325a62) | As strict: the tolerance is the same. Without `limit_weight` in the costs, and without the factor for a declining site, one of its three cases each still fails. |
| A silent leader's handover takes 2.9 to 4.5 s | Confirmed: the interval is as wide as before, and earlier by the removed delay. |
| Two expected failures for an undeclared common seed were removed (7450d932) | Accepted for functions, which a new test shows cannot read the number. For commands the case remains as the limit above. |
| The roster change's test gives early trials higher scores | As strict. A promotion is only its precondition, and its assertions and timeouts are the same. |
| A predicted duration may equal the shortest run's | Accepted: the prediction is now one of the runs. |
| The clock's test passes `clock_count = 2` for `is_measured` | The same inputs and expected times, with two new tests |
| A sample of 1,000 sites has K = 171 instead of 32 | As strict: the sample grew from 48 to 256 sites, and K is still two thirds of it |
