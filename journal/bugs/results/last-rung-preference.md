# A preference that only the last rung has was ruled out by the first

**Found by:** the developer in virtual time, and a model tester on real processes, in three steps. The first version of [the preference model](../../decisions/group-preferences.md) had made it worse.

**How it showed:** At 12 sites without a fault, the slow group overfits at the last rung unless `x` is high. Studies confirmed x = 0 with a regret of 0.12, although their releases showed 0.80 at the fast sites and 0.60 at all.

| Cause | Wrong and confirmed, on real processes | Fix |
|---|---|---|
| First rungs that agreed left a probability of 1%, and narrow coefficients | 6 of 6 at 30 trials | A separate hypothesis of a late preference |
| Only first rungs decided which groups are rare | 4 of 4 at 130 trials, and 4 of 6 where the group is slow only after the first rung | Every rung counts |
| A group that no candidate's own release had counted as unseen, so a constant explained any gap | 1 of 14 in virtual time | The surrogate's other releases count |
| The surrogate took a last rung's drop for that trial's own. The posterior then needed a common shift, and estimated 0.48 for settings with 0.65 at every site | 1 of 2, and 2 of 6 | Such a forecast is uncertain by its drop. A gap far beyond the measured offsets raises the odds of a late preference up to tenfold. A significant lead at the winner's own sites keeps a rival unresolved |

Afterwards none of those 2 and 6 studies was wrong, and none of 14 in virtual time was wrong and confirmed. The second of the last row's three changes alone left that share at 1 of 14. The other two were not measured apart.

**Cost:** Such studies run five to eight confirmations, and 3 of those 14 ended provisional at that limit.

**Tests:** `test_a_confirmation_shows_a_preference_that_the_first_rungs_lack` and `test_a_long_study_finds_a_preference_that_only_the_last_rung_has`.
