# The exposure bound across roster changes

## Problem

At `d339344`, new groups had to keep each site's projection onto the span of all groups below 2/3. That ignores colluders. After
{a,b,c,d} became {a,b,c,e}, e alone got d's score to 0.007, and swapping two sites between groups gave 0.05 with no colluder.

## Options

Standard errors are for the departed site d, at the default budget of 50.

| Rule for a new group | Standard error | Cost |
|---|---|---|
| Projection limits | 0 with one colluder | |
| Equal to an earlier group, or with 3 sites that were never grouped | 0.082, on paper. Hiding d needs a change at d, a and e, and all three budgets can be spent on detecting it. Each further regrouping adds a budget. | |
| The same, with a default budget of 33 | 0.1 after one regrouping only | A third of every budget |
| Equal to an earlier group, or disjoint from all | 0.1 | a, b and c never take part again |
| **Equal, disjoint, or with 3 new sites that never split** | 0.1, after any number of changes | Those 3 take part only while their group is whole |

I expected the second rule to suffice, and found the third budget while writing the proof. The chosen rule removes it: a site without
exposure budget is seen only through group sums, so its score absorbs any change for free.

The roster must show that such a site has *never* split. So every added site starts in `non_splitting_sites`, and leaves that list when
it first takes part in any other role. Sites refuse a successor that adds a known site to the list, or removes a grouped one. A roster
stores no order of its groups, so sites repeatedly remove groups with 3 such members that are in no other group, and require the rest
to be disjoint.

## Costs

- One replacement no longer restores a group, and the remains of two groups no longer merge. Both wait for 3 new sites.
- A mixed group is larger and half of it cannot split, so a small consortium tolerates fewer absences. With groups of 4 and 6 and K = 7,
  one absent old member of the mixed group leaves 6 usable sites.

## Check

`tests/protocol/test_roster_sequences.py` offers 24 random changes to each of 12 rosters of 7 to 40 sites, some from a dishonest operator,
and keeps those that the default policy accepts. For every site that ever took part, a linear program must find a change of scores that
proves the bound. Against `d339344` it finds none in all 12 sequences. The oracle gives a lower bound, so only its result of 0 proves
a leak. It excuses one case, which the threat model states: all other founders of a group of at least 3 founders collude.

## Groups by size

A group has the weight of its smallest member, so groups by speed alone waste large sites. Groups are now the leaves of a k-d tree over
log speed and log record count, which equals the earlier order without counts. For 16 hospitals of 100 to 3,000 records and an AUC study,
this change alone lowered the last rung's forecast from 0.0222 to 0.0190, and from 0.086 to 0.061 with `record_cap = 1000`. A check by
size alone had reported 0.016. Here four hospitals of 100 to 750 records still share a group, because they lack the second dataset.
The cost is that the three slow hospitals are in three groups.
