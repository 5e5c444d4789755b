# Studies open nothing for 20 to 75 s (open for packet loss and 1,000 sites)

The promise checker reported these stalls in the fault scenarios (independent-promise-check.md) and over real TCP (real-tcp.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After an outage, only the largest studies stalled, for 19 s | A small study, which needs less than its share, held the fair queue's virtual time back. In the model of `exactly_k160`, the largest were 3,400 offers in debt after 40 s. Once offers were scarce, they got none until the others had caught up. | A study without queued steps holds it back by at most two batches | `test_a_study_owes_nothing_for_offers_that_no_other_study_needed`: 24 offers against 122 before the fix |
| Offers resumed slowly after an outage | A round that waited for K sites counted as a slow round. The capacity for plans fell from 9,626 to 512. | If sites had to reconnect to reach K, the capacity from before is restored. Silence alone does not count, because overload looks the same. | `test_offers_resume_at_their_earlier_rate_after_an_outage` |
| `budget_exhaustion` released nothing for 75 s | A study that awaits refunds waited for every evaluation that was open at the decline. One that has lost too many sites stays open until its deadline. With 24 sites in virtual time, 2 of them held up all studies for 70 s. | Up to a tenth of them is not awaited, if they lack K sites | `test_refunds_are_used_while_one_evaluation_without_k_sites_awaits_its_deadline` |

**Failed attempts.** The first change to the virtual time also took the lead of an ending study, and small studies on single slots then ended together.
The second erased the lead of every study without queued steps. An independent tester of the scheduler (a model) found that priorities of
10, 1, 1 and 1 then gave a share of 0.47 instead of 0.77, since each offer empties a short queue
(`test_a_high_priority_keeps_its_share_although_each_offer_empties_its_proposals`). With the bounded lead, that script measures 0.75. The same tester saw a study of
0.4 s trainings get 0.08 of the slot time beside three of 3 s, also on 0.3.0. It now got 0.21 of its 0.25, in one run.
The first change to the capacity reacted to closed connections, which a silent cut leaves open for 30 s.

**Cost.** A study can end as `budget_exhausted` without the refunds of those few evaluations. `extend` can use them later.

**Not fixed.** With 2% packet loss, a round of any size takes about 3.5 s of the 3.75 s that the capacity allows, so it shrinks without a queue. At 1,000 sites, a plan leaves
every 3.2 s and a round takes 3 s, against the checker's 5.6 s. Neither was run again with real processes.

With the three fixes, `exactly_k60`, `exactly_k160` and `budget_exhaustion` had no stall in [one real run each](late-in-fault-scenarios.md).

## Failed attempts for packet loss

For these runs, the model's links lost each packet of 1,448 bytes with a probability of 2%, and a retransmission took 1.25 round trips. A round of `consortium.toml` then took 3.55 s,
as over real TCP. The stall comes at the start: 11,000 offers leave before any large round has ended, the capacity admits 3,000 to 5,000 deadlines, and the rest drains at about 800 a second.
Releases continue meanwhile. The figures are for the first 90 s of seeds 1 and 2, with the random sampler. The checker allows 5.6 s.

| Change to `scheduling/window.py` | Longest time without an offer, s | Releases |
|---|---|---|
| None | 10.3, 7.2 | 97,862, 88,101 |
| Two round trips and 0.5 s of a round count as fixed, so the capacity grows faster | 10.0, 7.2 | 91,694, 97,415 |
| A round's limit follows the smoothed round trip, up to twice the shortest (`experiments/lossy_round_trip.patch`) | 9.2, 5.8 | 99,785, 101,451 |
| `_EARLY_OFFER_COUNT` is 3,000 | 7.2, 6.9 | 92,893, 95,773 |
| It is 0 | 7.0, 6.7 | 67,323, 63,814 |

None removes the stall. Without loss, the last two cost 8% and 18% of the first 45 s of releases. The longer limit risks P4, since the leader cannot tell loss from a queue:
with 2% loss, the first 50 s of `short_deadline_failover` abandoned 28 and 7,909 evaluations with it, against 1 and 165.
