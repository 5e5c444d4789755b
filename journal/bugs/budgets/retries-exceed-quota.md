# Retries took a study with `total_noise` past its quota

**Found by** a tester (a model). With a trainer outage during 8 open trials, real sites spent 0.66 of their budgets for a quota of 0.5.

**Cause.** A retry that fails in an outage gets a third attempt, which the site charges by itself. Sites enforced a share only for planned studies.
The leader limited a study with `total_noise` when it opened evaluations, and learned of the further charges afterwards.

**Fix.** While a quota or another study limits such a study, its logged reservation is its share at the sites, in the existing `StudyShares` message.
`leader/reservations.py` raises the reservation before the update that opens evaluations beyond it, and by one attempt for each reported failure, as far as the quota and the free budget allow. The share also has a *margin*: the study's equal part of the free budget, up to the reservation's size.
A site that the plan does not cover gets a share in proportion to its costs. `Sync` now replaces a site's shares, because a limit ends with the other study.

| Option, on paper | Why not |
|---|---|
| No third attempt with `total_noise` | Two outages would again label a healthy trial as failing, also without any quota |
| The leader counts each open evaluation twice | A study that fits its quota could not open its last evaluations |
| Sites check only the third attempts against the reservation | The leader can open evaluations while the report of such a charge is in flight |
| Reserve a third attempt for every open evaluation | A small study would hold twice its cost, and block its owner's next one |
| Enforce the reservation of every study | More messages and more work at the sites where no limit applies |

With failing retries, the property test found a second cause in 1 of 240 seeds. A study from before the sites' declarations covers no site, so the retries of one or two
sites counted towards no quota (0.55 for 0.5). Now every site counts that pays no more per evaluation than a regular one.

**Wrong steps.** At first the share was exactly the reservation. A sweep of fault schedules then found sites that declined far below any limit, which ended studies at K = n (seed 961004538):
a site's failure had reached the log after the evaluation's close, and so counted towards no study. Such reports now have the study's sum, and the share has the margin above.
A study that had ended and was extended without a limit also kept its former share at the sites (seed 10096101481). The checker now knows that such a study must leave the planned shares (seed 961001304).

The margin is not reserved, so a command can take it while a site is cut off. That site then spent it on third attempts. `StudyShares.margins` now excludes it from those, so it pays only for evaluations that the leader has counted.

One of about 10,000 further seeds found a third cause. A reservation is a fraction at the study's costliest site, and reserves less at the others, whose shares were still that fraction.
Once the costliest site had spent its budget, retries at the others took 0.011 of a planned share. Each site's share now ends at what the other studies leave there. With cut sites, 11 of 20,000 seeds failed that way, and in one of them the unreserved part also had to become margin.

In seed 209741, the holding was too low. A site's report of third attempts can cross a plan. Its sum then lacks the plan, the log's lacks the attempts, and the log keeps the higher one.
The study's holding was 0.030 for 0.034 spent. Such a site now reports the sum once more when the study has no unfinished trial, so that no plan can cross it. A restart in between omits that report.

**Cost.** A study that has reached its limit gets no third attempt, as a planned one. A limited study that outgrows its reservation logs a `ShareRaised` per step that opens evaluations.

**Tests.** `tests/studies/test_reservations.py`, and the seeds from 1,000 on of `tests/commands/`, in which retries fail.
