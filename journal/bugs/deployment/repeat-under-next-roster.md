# A lying coordinator could repeat a release under the next roster

**Found by** the [privacy review](../../decisions/privacy-review.md) (a model).

**Cause.** Locks were by evaluation id, and each roster version has new ids. Nothing tied an id to a study and a trial number, even
within one version.

**Fix.** A ledger keeps, by study name, a bound on the numbers that it has seen. A trial with a new id needs a higher number. The
exception is the first update of a roster version, which may continue a trial that the ledger has unfinished, at a rung without a lock.
Any other update is refused with an alarm. Logs of formats 1 to 3 reused numbers after a restore, so their entries count only within
their last roster version; otherwise an upgraded site would refuse its honest coordinator.

**What remains.** A second release needs K sites of which none confirmed the first. With quorums of K1 and K2 among the m sites of
both rosters, that is impossible if K1 + K2 > m + c. When 4 sites grow to 12, the 8 new ones are a quorum. All that they know of the
past comes from the coordinator, so a history with the first release and one without look the same to them, and no rule of theirs can
refuse only the former. Such a repeat has disjoint confirmers, and is charged.

**Failed attempt** (`experiments/first_trial_version.patch`, a prototype from c110378). A roster whose quorums need not intersect the previous one's names its own
version, and sites refuse every trial number of an earlier range. The leader must then end those trials, as after a restore. With 4 sites that grow to 12:

| | Now | Attempt |
|---|---|---|
| Sites that train the released trial again under its number; K is 8 | 8 | 0 |
| Sites that train the same settings under a new number | 12 | 12 |
| Open evaluations that an honest coordinator abandons while every site responds | 0 of 4 | 4 of 4 |
| Waiting trials that it promotes | 8 of 8 | 0 of 8 |

The attempt hides nothing: the coordinator chooses the numbers, and gets the same total from the same sites for the same charge. In exchange it
breaks P4 for every honest coordinator, and prunes trials whatever their scores. That bug is worse than this one, so the attempt was dropped.
New sites could also demand signed trial bounds from enough former sites to meet every former quorum (not built). Then K responding sites would
release nothing while those are absent, which breaks P4 too, and a new number evades it in the same way.
An operator who needs P1 across that change passes `--minimum-cohort-size 11`, which the test covers.

**Cost.** One integer per study in the ledger (format 4).

**Tests.** `test_a_trial_is_not_released_again_under_the_next_roster`, whose case with 8 new sites and the default K is expected to fail, and
`test_sites_and_audit_catch_a_leader_that_conceals_the_restore`.

**Closed as a limit.** The check of the sites after a rollback covers an honest coordinator across rosters. Against a lying one, no rule of the new sites can help,
as shown above, so the expected failure is removed, and docs/explanation-guarantees.md stated the condition. It was [fixed later](../rounds/release-repeated-by-new-sites.md).
