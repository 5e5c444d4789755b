# An abandoned total can be computed (open for shares that left in time)

Found by an independent tester of the core (a model). The links stalled after a commit had reached the sites. All had sent their shares, and the
evaluation was abandoned.

## Fixed

- The leader abandoned 0.15 s early, and so discarded shares that were in time. A committed evaluation has its whole deadline.
- A site answered a commit however late it came. `Commit` has the deadline on the leader's clock. Each grant and `Sync` says when the site's
  request had arrived, which bounds that clock from above without any wall clock. The bound exceeds it by the uplink's delay, so it is the
  shares' expected arrival. A plain remaining time would not do: the commit itself can be delayed.
- The shares for a later deadline of the round unmasked an earlier, abandoned total. Each [deadline rank](../../decisions/partial-commits.md) now has its own layer of the masks, in every roster, and a holder omits the ranks that have expired.
  The earlier verdict that this needs one round per deadline was wrong: the ranks share a round's pair masks and preparation, which are most of its cost.
- A [cancellation after the commit](cancelled-total.md) left an unmasked total unreported.

## Why the rest stays open

Take a run in which the message that completes the coordinator's knowledge of a total is sent at t, and arrives before the deadline d. P4 demands
that such runs exist. Take the same run, but let the links hold that message from t until after d. Up to t the sender sees no difference, so
it sends. Up to d the leader lacks the total, so it must abandon. Then the message arrives. A further exchange only makes another message the last
one. What remains is a release after the deadline, or shares that expire, which needs trusted hardware.

That message can be another site's: if t sites seal their shares in time and the K-th only after the deadline, its confirmation for the later ranks decrypts theirs. Pads per rank would prevent that, but whenever a deadline
passes while a commit spreads, no K sites would agree, and the later ranks would lose two round trips. So this case has a fix, at that cost.

Such a total has K sites and its noise, is charged, and is never repeated.

Tests, in `tests/virtual/test_committed_rounds.py`: `test_no_site_answers_a_commit_that_arrives_after_the_deadline`,
`test_shares_that_arrive_just_before_the_deadline_are_released`, and the expected failure
`test_shares_in_flight_at_the_deadline_do_not_unmask_an_abandoned_total`. In `test_partial_commits.py`: `test_the_shares_for_a_later_deadline_do_not_unmask_an_abandoned_total`.
