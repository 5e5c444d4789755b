# Blind evaluation of a shared model

The analysis and the design came first. What building [the site](#what-building-the-site-and-the-worker-changed) and [the coordinator](#what-building-the-coordinator-changed) changed follows them, and holds where they differ.

**Review.** Another model approved the charge, its proof, the signatures, the format and the store. It rejected the first version's P2, which assumed that the site's function
fails on no weights and never mixes records. It proposed [the blocks](#blocks) that replace both assumptions.

## Problem

blindtune tunes settings for one model per hospital. Many consortia deploy one jointly trained model, and the best settings differ: with a CNN at
12 hospitals, the recommended ones reached an AUC of 0.80 under federated averaging, and a rejected candidate 0.90 (one seed).

Flower and NVIDIA FLARE already train such models. The one missing mechanism is that **an evaluation can name a model file. The site then scores
that file instead of training, and the release is an ordinary one.** A comparison of two models and joint tuning both use it.

## The new adversary

So far the coordinator chose a few bounded settings. A model's *supplier* chooses millions of weights, and so nearly any function of one record.
It may collude with a lying coordinator and c sites. It can recognize a hospital by its scanner, a patient by their features, and needs no labels.

| The model scores a known value except at | The total shows | What bounds it |
|---|---|---|
| One hospital | That hospital's score. One ReLU unit suffices: a constant prediction has an AUC of exactly 0.5. | Nothing today. This is the threat model's leak "the mates' scores are known", at will. Groups are whole, so nobody pays exposure. |
| One group | The group's sum | P0 concedes that sum. With the charge below it has an error of at least 0.2 too. |
| One record | Whether the record is there, or its label | P2. The metrics' sensitivities hold only if a record affects no other prediction, so an untrusted model is scored [in blocks](#blocks). |

At epsilon 3 and 300 positive records, the rho budget pays for 1,330 values at the noise floor of 0.2. They give one site's AUC to **0.0055**, where P0
promises 0.1. Inspecting weights cannot help, since such a unit hides among millions.

## The charge

**A site pays `2 (w / sigma)^2` of exposure for each value of an untrusted model, in whole groups too.** That replaces the split member's
`(w / sigma)^2`. The ledger entry and the rule that no charge is refunded stay as they are.

The factor is 2, and neither 1/2 nor 1, because of a second model. It keeps its predictions at the target and *inverts* them elsewhere, so it scores `1 - s` there.
Free releases give the sum S of the honest model's scores. The inverted model's total is `2 s_target - S` plus a constant, which halves the error.

**Proof.** P0 moves d of score from one honest founder of a group to another. Let that also move each untrusted model's score by up to d at
each of the two, in any direction. Such a total then changes by at most `(w_a + w_b) d`. That costs
`(w_a + w_b)^2 d^2 / (2 sigma^2) <= (w_a^2 + w_b^2) d^2 / sigma^2` in zCDP, which is `d^2 / 2` times what the two paid. Split releases have the same
ratio. The payments add up to at most 2B, so all releases stay within `B d^2`, and the error stays at least `1 / sqrt(2 B)`. Non-splitting sites have
B = 0, so they score no untrusted model, and the rest of P0's proof stands. If only one site's model scores move, they cost `B d^2 / 4`: an error of 0.2.

`experiments/shared_model_exposure.py` spends all of B = 50 on 20 values, with synthetic sites and the product's AUC and noise. Cells have the RMS error of
the target's AUC over 1,000 repeats, at 12, 60 and 240 sites.

| Factor | Constant elsewhere | Inverted elsewhere, with S known |
|---|---|---|
| 0, stopped after 20 values | 0.045, 0.044, 0.044 | 0.022, 0.022, 0.023 |
| 1/2, which the first attack alone suggests | 0.096, 0.095, 0.100 | 0.051, 0.050, 0.049 |
| 1, as for a split member | 0.140, 0.137, 0.145 | 0.071, 0.069, 0.070 |
| **2** | 0.201, 0.194, 0.205 | **0.100, 0.099, 0.101** |

**What it does not cover.** The premise "by up to d" holds for a mean over records if the move replaces the fraction d of a site's records. It fails if a small
difference in score goes with a feature of all records, such as the scanner's make. A model can turn that feature into a score of 0 or 1. So the supplier can learn *any* one mean
over a site's records, such as its prevalence, to 0.2 of the range, or to 0.1 if it knows the group's sum. An untrusted model reveals properties that no training's score would.
With blocks, a feature of one record in each block suffices. **The threat model and the reference of `accept_untrusted` must state this limit when the feature ships.**

### The noise that this leaves

N values that spend the fraction f of B need `sigma = sqrt(2 N / (f B))`. With all n sites and no slack for dropouts, a mean has the noise
`sigma / sqrt(n (n - max(c, 1)))`. A difference of two has 1.41 times that, and its 90% interval is 2.33 times that to each side. Cohorts of exactly K have about 1.5 times more.

| Use | f | sigma | 12 sites | 60 sites | 240 sites |
|---|---|---|---|---|---|
| Trusted, at the noise floor | 0 | 0.2 | 0.017 | 0.0035 | 0.0009 |
| One comparison in a site's life | 0.5 | 0.4 | 0.035 | 0.0070 | 0.0018 |
| One of 10 comparisons | 0.05 | 1.26 | 0.11 | 0.022 | 0.0056 |
| Tuning with 30 values | 0.5 | 1.55 | 0.13 | 0.027 | 0.0068 |
| Tuning with 300 values | 0.5 | 4.9 | 0.43 | 0.086 | 0.022 |

**So 12 hospitals must trust the supplier.** Sixty can afford a few untrusted comparisons, and 240 a small search. `plan` and `evaluate` must print this before
anything is spent. The planner needs one change: a paying site affords the precision `sum(1 / sigma^2)` of half its available exposure, if that is less than its rho allows. A few paying
sites among trusting ones then become outliers by the existing rule.

One value at the noise floor would cost all of B, and P4 needs that budget for outages. So **a site pays for an untrusted model only if half of B remains afterwards.** That needs no second account.

| Rejected on paper | Why |
|---|---|
| A lower weight, as for split members | Every site pays, so the noise of the mean rises by the same factor |
| Rotating cohorts of K | Each site pays K / n as often, but the mean has `sqrt(n / K)` times the noise |
| Releasing only the difference | Its range is twice as wide, so it has the same noise at the same charge, and the two scores are lost |
| A separate budget | P0's B would be the sum, so the default bound would weaken |
| Refusing a model that is constant on the site's records | The refusal depends on the records, and the inverted model passes |

## Site policy

A trainer with a `shared_models` table scores models, and does not train. Without such a trainer, which is the default, a site refuses them all.

```toml
[trainers.chest_joint]
function = "chest:predict"             # predict(weights) returns predictions and labels
metrics = ["auc"]
timeout_seconds = 120

[trainers.chest_joint.shared_models]
template = "initial.safetensors"       # every model has these tensor names, shapes and types
trusted_suppliers = { flower = "<Ed25519 public key>" }
trusted_digests = ["<SHA-256 of a file>"]
accept_untrusted = true                # pays exposure; false by default
```

A user's token proves nothing to a site, because only the coordinator checks it. So **a supplier signs the model's digest and the trainer's name with its own key**,
and a site's administrator gets the public key from the supplier. A list in the roster lost, since the roster's signer often runs the coordinator.
A missing or wrong signature makes a model untrusted. Sites publish this table in their profiles, for the planner, but each charges itself by its own copy.

| A lying coordinator | Is stopped because |
|---|---|
| Sends other bytes | The site hashes the file before each use |
| Gives the target one trusted model, and its mates a poor trusted one with a known score | The plan's terms digest covers each evaluation's model digest, so their plans differ and nothing is unmasked |
| Withholds the file from the mates | A missing or invalid file never counts as the worst score. The mates are absent, and the target pays as a split member. |
| Tunes a threshold or a preprocessing step beside a trusted model | The function gets only the weights, and no setting |
| Replays a signed model in other studies | It is not stopped. It learns groups' sums, which P0 concedes, and pays rho. |

**To trust a supplier is to trust everyone who can shape its weights.** Under federated averaging that is the server and *every* training site, since one participant can scale its
update to replace the model. A worker signs whatever its job produced. A mate that trusts a dishonest supplier counts as a colluder. A trusted digest is the narrower choice, and suits a published model.

## Channels other than the score

| Channel | Risk | Rule |
|---|---|---|
| A failure | Weights can overflow on one patient, and trip an assertion: one bit without noise. Blocked regions do not apply to weights. | Checks of the file read no record, and are reported. After them, a failed block of an untrusted model gets the worst value, and raises only a local alarm. |
| The duration | Denormal numbers, or the number of detected boxes, make it depend on a record, with many bits a call | An untrusted model holds its slot, and is reported ready, after a fixed time: that of all its blocks' timeouts. A block that runs longer has failed. |
| A decline | | It depends only on the policy, the budgets, the signature and the file |
| The download | It shows the link's speed, and which files the site has | It starts at the offer, and ends before any record is read. The coordinator knows both already. |
| The trainer's own score, and measurements | Weights can make one record's loss, or a latency, span the range | Only built-in metrics are allowed |

Trusted models report failures and durations as trainings do. A slow call on an untrusted one can still slow the site's other slots, whose times are visible.
A hidden failure also lowers the mean, unknown to the researcher. Privacy outranks that.

### Blocks

Hostile weights can make one record fail a call, or change other predictions through batch normalization. So an untrusted model is scored by subsample and aggregate.
The agent divides the record indices into m = 16 blocks by a fixed pseudorandom permutation, and calls `predict(weights, indices)` once per block, in a new process with its own timeout.
The score is the mean of the blocks' metrics. **One record then moves it by at most 1 / m, whatever it triggers, and the site charges rho for that sensitivity.**
The site's function must only pass no other record to the model.

A value costs `1 / (2 m^2 sigma^2)`. Half of B buys `sum(1 / sigma^2) = 12.5`, so a rho of `6.25 / m^2 = 0.024`: 13% of the budget at epsilon 3. Exposure sets the noise unless the study has less rho than that.

A block's whole range is charged, so its metric needs no padding. A block's AUC is unbiased if it has both classes, and otherwise counts as 0.5. With P positive records, about
`exp(-P / m)` of the blocks have none, and the AUC's distance from 0.5 shrinks by that fraction: 21% at P = 25, 4% at 50, and 0.2% at 100. So a site needs 5 m = 80 declared records of each class for
AUC or balanced accuracy, which keeps the shrinkage below 0.7%. Average precision and rates at a threshold are biased in small blocks, and are refused for untrusted models.

| Rejected on paper | Why |
|---|---|
| One call, and a health check with extreme weights (the first version) | The supplier searches for a failure that the check misses. Only exposure then bounds a record, at a rho of 6.25. |
| One call, charged at sensitivity 1 | 5.8 times the noise |
| Blocks stratified by label | One changed label moves records between many blocks |
| One metric over all blocks' predictions | A block can hold most positives, so AUC's sensitivity would not be 1 / m |

## The file format

Only **safetensors** is accepted: a JSON header and raw tensors, without compression or references. The architecture is the site's own code, pinned by its trainer version.
A file must match the site's template, which also bounds its size there. The limit for any file is 256 MiB.

A valid file can also be a pickle or a ZIP archive, inside its tensors' bytes. So the agent parses it, and the trainer gets only arrays, or an `.npz` file that the agent wrote.

| Rejected | Why |
|---|---|
| Pickle, `.pt`, joblib, TorchScript, Keras, SavedModel | They execute code. `weights_only=True` is an allowlist in the same interpreter. |
| ONNX | A graph is a program: it can loop, read external files, and mix the records of a batch |
| `.npz` from the supplier | Safe with `allow_pickle=False`, but it is compressed, and has a second parser. Converting it takes one line. |

## What the external job reveals

blindtune protects validation records and the sites' scores on them. **It does not protect the joint training.** The job's server sees each site's updates, unless the job aggregates them securely, and
updates can reveal training records. The weights can too, and the coordinator, its researchers and every site get those of *every* trial. Flower's own federated evaluation sends each site's
metrics in the clear, so the shipped worker turns it off. If the job reads validation records, even to stop early, P0 and P2 are void for them. Someone with the weights and similar data can also estimate a site's score without blindtune.

## The file store

A file's name is its SHA-256. The log has only its digest, size and signature.

| Topic | Rule |
|---|---|
| Upload | To the leader, in resumable chunks within the API's request limit. The leader checks the digest and the format. |
| Acknowledgement | The followers pull the file over the peer port, hash it and sync it. The upload, and any command that names the file, succeed only once a majority has it. |
| Repair | Each replica pulls the referenced files that it lacks, and hashes its copies in turn. A damaged copy is deleted. Content addressing makes old disks harmless. |
| Deletion | A replica deletes a file that its state does not reference, an hour after the last upload or command that named it, and only while it has caught up. |
| References | Unfinished evaluations, the last rung of unfinished trials, and a recommendation for 30 days after its study ends |
| Space | 8 GiB a replica, beyond which uploads are refused, so that files cannot fill the log's disk |
| All copies lost, as after `log restore` | The evaluation waits, and names the digest. Uploading it again continues the study. |

Files in the log lost: etcd's entries are small, every replay and audit would carry them, and nothing could be deleted. An object store lost as one more service that each hospital's firewall must allow.

## Downloads

A site downloads over a separate connection to the site port, from a follower if one has the file. It keeps a partial file, and resumes at any replica after any crash. A wrong digest discards the file,
and the next replica is tried. It offers no slot to the evaluation until the file is complete.

The link is still shared with the rounds, and plain TCP fills its queue: 256 KiB at 2 Mbit/s delay each message by a second. So the site requests ranges, and limits the bytes in flight so that their delay stays within 50 ms of
the lowest seen, like LEDBAT (RFC 6817). That yields to round traffic, and needs no setting. "Never delays a round" thus means at most about 50 ms a message. The limit for 20 MB at 2 Mbit/s is 80 s.

| Rejected on paper | Why |
|---|---|
| Chunks on the round connection | One lost packet of a chunk stalls a plan, and the leader carries every byte |
| A rate in the policy | No default suits both 2 Mbit/s and 1 Gbit/s |
| Pausing during rounds | Under a busy study the download never ends |
| One range at a time | At 600 ms and 2 Mbit/s, a 50 ms burst uses 8% of the link |

## The two uses

A trial of a study with a scoring trainer **is offered to the sites only once the log has its model for that rung**. The first such record counts, so P1 needs no new rule.

**`blindtune evaluate --model A --against B`** creates a study with `sampler = "external"` and one rung, uploads both files, and requests both. Such releases already wait for all groups. The noise is
planned for two values and no confirmation, since a repeat adds nothing that less noise would not. The intervals cover the privacy noise around the cohort's mean. If a dropout makes the two cohorts differ, the report says so.

**Joint tuning** is a study with the usual sampler. A proposed or promoted step without a model is a *job*: settings, epochs, and the digest of the previous rung's model. A worker leases a job, trains, uploads, signs and attaches the model.

- The job follows from the log, and the lease is only in the leader's memory. After a worker's crash the lease expires, and another worker resumes from the previous rung's file. After a failover, two workers can train one job, which costs only time.
- An evaluation's deadline starts when its model is attached. A worker that reports a failure fails the trial, and silence never does.
- The coordinator chooses the settings, and could name a hostile file as the previous rung. So a worker enforces its own bounds, and resumes only from a file with its own signature. Otherwise it would sign the coordinator's weights.
- A confirmation scores the same file again. Its interval is for that file, which is what gets deployed, and not for the settings.
- `warm_start` enqueues the best settings of a per-site study. It must not import their scores, which are of another objective.

| Rejected | Why |
|---|---|
| Federated averaging in blindtune's rounds | It is a training engine, with vectors a thousand times longer, and a budget for training records |
| Only ask and tell, with the worker running Optuna | It comes free with the first use. But the search is then in the worker's memory, and lacks the noise model and the result rule. |
| Sites fetch the model from the training job | No digest ties them to one model, and each needs a second network path |

## What building the site and the worker changed

| The design had | The product has | Why |
|---|---|---|
| Trust per model: a wrong signature makes it untrusted | Trust per study. Its terms list suppliers and digests, and a site that trusts them all declines any other model. | The log, the planner and the audit price each study once per site. A price per evaluation would have changed all three. |
| One fixed time for all blocks | One fixed time, `block_seconds`, for each | With blocks back to back, the coordinator could cancel, or let the lease expire, at a chosen moment, and learn how far they had come. |
| A new process per block, forked from the slot's runner | A new interpreter | A runner preloads libraries only after a success. One record could fail the first block, and the slower imports would then time out the next, and so all 16. |
| No health check | The template is scored at the start, before each untrusted model, and before a retry | A missing mount would give all blocks the worst score, and the release would be wrong without a sign. The check cannot follow the model, since a visible suspension would then depend on its weights. |
| `predict(weights)` for trusted models | Always `predict(weights, indices)` | One contract, so accepting untrusted models needs no new trainer version |
| A worker resumes from any file with its signature | The file's metadata must also have the job's settings, seed and epochs | A lying coordinator could chain trainings with different settings, beyond `max_epochs` |
| Only sites check a file against their template | They also declare a digest of its layout, and the coordinator refuses other files | A wrong shape ended a study with "the policies decline it", and no cause |
| | No stored score of a shared model survives a restart | The policy, and so the charge that covers the score, can have changed. Scoring again costs no download. |

With real processes and `block_seconds = 2`, the 16 blocks took 32.21 and 32.10 s without a failure, 32.21 and 32.09 s when one record crashed its call, and 32.13 and 32.09 s when it hung.
The two failures gave the same score. That shows no difference at about 0.1 s, and is no test of finer timing.

### The attack on the product's code

`tests/shared_models/test_single_site_attack.py` builds the inverting model from two ReLU units. The sites' scorer computes its AUC in blocks, and their cores charge, add noise and submit until
they refuse. The attacker knows the honest sum exactly, and the cohort has no slack. Cells have the RMS error of the target's AUC over 400 repeats, and 100 for the last row.

| Supplier | Releases before the refusal | 4 sites | 12 sites |
|---|---|---|---|
| Untrusted, noise 0.283 | 1 | 0.130 (0.140 over 3,000 further seeds) | 0.147 |
| Untrusted, noise 0.566 | 4 | 0.144 | 0.144 |
| Trusted, noise 0.2, stopped after 10 | no limit but rho | 0.029 | 0.032 |

Theory gives 0.141 for half of B, and P0 allows 0.1. The other half remains for split releases.

### The download's window

Each reply changes the window by `length * (50 ms - delay) / round trip`, which at the measured rate gives the target delay and cannot overshoot it. On an idle link with a long round trip that grows
too slowly, so the gain has a floor while the delay is below 25 ms. Cells have the time for 20 MB over the link's limit, and the median and the longest wait in its queue, on the FIFO link
of `tests/shared_models/test_download.py`. That model has no TCP, handshake or framing.

| Floor on the gain per round trip | 2 Mbit/s, 600 ms | 20 Mbit/s, 600 ms | 2 Mbit/s, 20 ms |
|---|---|---|---|
| None | 1.15; 41 and 68 ms | 4.6; 3 and 23 ms | 1.00; 46 and 98 ms |
| **25%** | 1.07; 43 and 75 ms | 2.5; 15 and 118 ms | 1.00; 46 and 98 ms |
| 100%, as TCP's slow start | 1.07; 115 and 678 ms | 1.7; 39 and 73 ms | 1.00; 46 and 109 ms |

So 50 ms is the typical added delay, and no bound: with half of the link taken by other traffic, the longest wait was 161 ms. A fast link with a long round trip stays underused for about 12 s.

### Flower

Flower 1.47 needs protobuf below 7, typer below 0.21 and rich below 15. As an extra it would have lowered the pins of every test, so it has its own environment, and the worker only runs `flwr run`.
The worker reuses the sites' runner for its timeouts and cleanup, and their type of trainer for its bounds.

| Option | Result |
|---|---|
| **A SuperLink and SuperNodes** | What consortia deploy. With 6 nodes on 2 cores, a run takes 5 s plus 8 s a round, mostly polling and a new process per message. So the tutorial has 4 trials and 2 rounds. |
| `start_server` and `start_client` | Deprecated. Not measured. |
| The simulation engine | It needs Ray, and is not what a hospital runs. Not measured. |

In three runs of the tutorial's test (171 to 193 s on 2 busy cores), the tuned model had a held-out accuracy of 0.92 and the baseline 0.16. The baseline's learning rate is far too low for two rounds, so that shows the path
works, and says nothing about the search. The 18 releases differed from the plaintext means by at most 2.7 standard deviations. The killed worker's job was finished by another.

### Three later fixes

| Bug | Cause | Fix |
|---|---|---|
| A lapsed lease discarded all scored blocks | The block's deferral requeued the whole evaluation. That cost only time: the charge is made at the acceptance, and only the last score was stored | The block gets the next whole period, so times still depend on no record. The slot stays held, since nothing else can start without a lease |
| A pending download stopped another study's trailing training | Preemption ran at each update, and counted every assigned evaluation | It runs after the acceptance, and counts only those that can start |
| `evaluate` forecast too little noise | Its "up to" assumed whole groups | It also states the noise with a split group, and how many absent sites that takes |

The report said that the forecast "may be 20% low". In virtual time, with a total noise of 0.2, it was exact for whole groups, and far lower than that otherwise:

| Sites, K | Forecast | Released, by absent sites |
|---|---|---|
| 4, 3 | 0.058 to 0.071 | None 0.058; one **0.80** |
| 12, 8 | 0.017 to 0.027 | None 0.017; one 0.026; two of different groups **0.053** |
| 13, 9 | 0.016 to 0.020 | None 0.016; one **0.026** |
| 24, 16 | 0.0085 to 0.013 | None 0.0085; three of different groups **0.017** |

The reported intervals always had the release's own noise. A comparison [now awaits its deadline](../bugs/results/dropout-wastes-comparison.md) before such a release.

## What building the coordinator changed

| The design had | The product has | Why |
|---|---|---|
| A trial is open, but not offered until it has its model | A step waits in the study's queue, which is logged (`StepsQueued`), and opens with its model | The scheduler then never meets an untrained model, and the search already knows queued steps. Without the record, a new leader would propose other settings and waste every running job. |
| `evaluate` drives an external sampler | One command creates a study that has both models, and no search | An interrupted client leaves nothing half done, and the study's name follows from its arguments, so a repeat spends nothing |
| If the two cohorts differ, the report says so | Both models are planned in one round, with the sites that scored both. If the cohorts still differ, no difference is reported. | On a slow link the second file arrives 80 s later, so separate rounds were the rule. Two equal models then differed by 0.056 when two sites left in between. |
| After a failover, two workers can train one job | A new leader grants no earlier job for 30 s, and a renewal always succeeds | An idle worker polls faster than a busy one renews. It took the job after *every* failover, and the busy one then killed its training. |
| An ended study keeps its recommendation's file | It keeps every confirmed file, and cannot be reopened after those 30 days | `study confirm` retrained the baseline, and the result rule pooled two files' scores as one configuration's: 32 confirmations, and a provisional result |
| A lost file waits for its upload | After 120 s a worker trains it again. A confirmed one ends the study. `log backup` copies the files. | Nobody has a copy of a job's model |
| The share of exposure is unspecified | `budget_fraction` of half of B, less what running studies have claimed | The default 0.1 is the table's "one of 10 comparisons". An ended study holds only the rho that it spent: otherwise one comparison would have held a whole budget for 13% of it. |
| A paying site has 16 records for the planner | Only its capacity has. The outlier rule still uses its real records. | That rule excuses few records up to 8 times, so one paying site would have raised everyone's noise 6 times |
| A download needs no slot | The leader counts no queued shared model as load | With one slot, another study got no offer for the whole download. Sites with 3 slots had hidden that. |

A failed job's step opens without a model and is closed in the next step, so the search and the end rules see an ordinary failed trial. The checker of P4 takes that for an abandoned evaluation.

**Faults.** 200 seeds of the deterministic simulator ran as joint studies, a third of them with failing jobs. Three failed, because the checker's deadline lacked a 0.03 s allowance for the download, which is now whole seconds.
`tests/end_to_end/test_evaluate.py` kills the leader and empties its disk twice: during the upload, and while the sites score.

**Cost elsewhere.** In a profile of 8 studies without shared models at 60 sites, the added functions took 0.01% of the time. An `Update` has one more byte.

### The time of `evaluate`

`python -m benchmarks.model_evaluation`: two files, 3 replicas and 4 sites with one slot, all on two cores of a busy machine, over loopback. Three runs each.

| Each file | `evaluate` | Repeated | `model upload` of one, once |
|---|---|---|---|
| 1 kB | 2.7 to 2.8 s | 0.4 to 0.6 s | 0.6 s |
| 20 MB | 5.0 to 5.5 s | 0.6 to 0.8 s | 1.7 s |
| 268 MB | 34 to 53 s | 1.0 to 1.2 s | 7.3 s |

The largest moves 3.7 GB through TLS and hashes on those two cores. An upload sends one 256 KiB chunk per round trip, so a researcher 600 ms away gets 3.5 Mbit/s. After a failover it starts again.

### Delivery on slow links

`python -m benchmarks.model_download`: 20 MB to 60 production agents, each behind a relay of 2 Mbit/s and 600 ms. The leader is killed after 40 s, and another study runs throughout. The limit is 80 s, and the goal 100 s.
About 9 s go to the offer, the handshake and the window's growth. No run abandoned an evaluation. All ran on a machine whose load was 12 to 160 on 32 cores.

| Server | Window | Cores | The last site, over the limit |
|---|---|---|---|
| A thread for each range | Lowest of 4 round trips | 2 | Stopped at 2.5, with 5 to 13 MB |
| Reads 512 KiB ahead | The same | 2, 2, 4 | Stopped at about 2.5, with medians of 12, 15 and 13 MB |
| | The same, with a lighter other study | 8 and 5, shared | 2.07 and 1.96 |
| | Lowest of a whole window's round trips | 4 | 1.15 |
| | Grows by the lowest of 4, shrinks by the window's | 2, 8 | 1.74 (1.77 with ranges twice as long), 1.97 |
| | **With a floor, as below** | 13, mostly idle | **1.21, 1.13 and 1.12** |
| | The same | 2 | 1.51 and 1.95. A run at a load of 94 was stopped unfinished. |
| | The same, with 24 sites | 2 | 1.13, and 1.27 when a follower, which serves half of the sites, is killed instead |

The wrong guess was that only the link delays a reply. A trace had round trips of 0.61 to 1.1 s on a link that was 20% used, and no blocking call in any process: they waited for a core. The window took that for a queue.
The window without the floor never ran on idle cores, so the floor's own gain is measured only on the model link below.
On 13 cores, the other study's median evaluation took 7.5 to 8.0 s during the downloads, and 7.3 to 7.4 s before. A replica under load or a busy hospital server would do the same. On a model link with random stalls of both processes, once a second each:

| Window | No stalls: time; median and longest wait in the queue | Stalls of 0.1, 0.2, 0.3 s: time |
|---|---|---|
| Lowest of 4 | 1.06; 43 and 75 ms | 1.17, 1.67, 3.26 |
| Lowest of a window | 1.07; 109 and 404 ms | 1.09, 1.19, 1.29 |
| That, with paced requests | 1.07; 112 and 386 ms | 1.11, 1.21, not run |
| **Lowest of 4, and at least what the link carried in the last 8 round trips** | 1.06; 43 and 75 ms | 1.14, 1.30, 1.51 |

The longer filter delays rounds on every link, so it lost. The floor costs nothing on a quiet link. It should yield a few round trips later when other traffic starts, which was not measured. Filling a link through stalls needs a queue as long as they are, so no window meets both goals there.

## Measured again

At 02f3774d, except for the first download, at e836040b.

| Measure | Result |
|---|---|
| 20 MB to 60 sites on four cores, with a killed leader, three runs | 1.128, 1.127 and 1.136 times the limit. The other study abandoned nothing, and its median evaluation took 7.9 to 8.0 s instead of 7.5 s |
| The Flower tutorial's test, one run | A held-out accuracy of 0.92 against 0.16. Six releases differed from the plaintext by at most 2.0 standard deviations |
| `evaluate` on two cores: 1 kB; 20 MB; 268 MB, one run | 2.6 to 2.7 s; 4.1 to 5.1 s; 36 s |

## A PyTorch study through faults

`python experiments/joint_study_faults.py PYTHON PORT` tunes a network of 332 kB with PyTorch 2.13 on CPU, 3 replicas, 4 sites and 3 workers. Each link has 2 Mbit/s. Round trips take 600 ms, or 20 ms between replicas, and all workers and clients share one link.
It kills the leader, replaces that replica, and runs `confirm`, `extend` and `cancel`. It then restores all replicas from the new one's backup. After four of these steps, it downloads the model, scores it in the clear, and compares its metadata with the result.

Four of four runs passed, in 372 to 432 s, the last on 0936540dd. There the file had an accuracy of 0.8567. The study reported 0.8568 at first, and 0.8567 ± 0.0002 after `confirm`, `cancel` and the restore.
The first run had the default `minimum_total_noise`, so its intervals of ± 0.05 or more said little about the score.
