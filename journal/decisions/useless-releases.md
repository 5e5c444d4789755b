# Offers that only split groups can release

## Problem

Two tests have one scenario: six sites in one group, K = 4, and one site without a budget.

| Test | Demands |
|---|---|
| `test_k_sites_in_split_groups_release_their_offers` | Five assigned sites respond, so P4 wants releases |
| `test_a_single_group_with_one_empty_budget_ends_its_study_without_a_charge` | Their noise would be 0.4 of the score range, so the study ends and nobody pays |

No implementation that makes the offers passes both. In a sweep of about 44,000 seeds, 18 showed such a cancellation, all of them only with the checks of `create` disabled.

## Options

| Option | Verdict |
|---|---|
| Release the open offers, and then end the study | It keeps P4 to the letter. But every member pays from its budget and from its lifelong exposure budget, for totals that no search reads. Each new study would repeat that |
| Make no offer that a site cannot pay for | It passes both tests. But only the site knows its policy and its exact balance, so the same conflict returns with the next decline |
| **Cancel the offers, and refund them** | Chosen |

## Why

The manual promises that a study ends if the sites that it needs for a useful cohort have declined it, and that nothing is offered without such a cohort. The first option does not contradict that, but it gains the researcher nothing.
Where promises conflict, privacy outranks availability, and exposure is the one budget that never recovers.

So the second test states the intended behaviour. The first stays an expected failure, and the checker keeps reporting the cancellation, because it is a deviation from P4 as the brief words it. It has the same cause as a study's wait for whole groups.
