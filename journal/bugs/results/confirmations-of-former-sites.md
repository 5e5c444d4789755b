# Confirmations over different sites were compared

**Found by:** an independent tester of the results (a model). A tester of the operator's tools (a model) found the same after `add-site`.

**How it showed:** After a revocation and an extension, the old winner kept a lead that came only from the removed group.

**Cause:** Old cohorts were multiplied by the present weights, so the removed sites vanished from a mean that contained them.

**Fix:** A study records the log index at which its dataset's active sites last changed. Earlier confirmations are repeated, and count only
while there is no later one, with an interval for any score at the sites that left or joined. Reported metrics use the same confirmations.

That alone left the `random` sampler confirming only the old winner, whose search release was too high. So the best trials from before
and from after the change are both confirmed.

**Cost:** One more confirmation in such an extension below 100 trials. Repeats after such a change start from none.

**Test:** `test_an_extension_uses_only_the_confirmations_of_the_present_sites`.

**Second round:** An independent tester of the operator's tools (a model) showed that this lost a confirmed baseline of 0.94 to settings of
0.79, where `max_epochs` left no room to repeat it. A site's new key sufficed, since sites were compared by roster position.

- Sites are compared by name, and the search reads a former position as the present one.
- The baseline's former confirmations count until it has a later one. The gain's interval allows for the sites that left or joined.
- Another configuration with only former or noisy confirmations wins if its whole interval is above the later winner's. Comparing the
  estimates would bring back the first bug, for a runner-up that is never confirmed again.

Tests: `test_a_roster_change_keeps_a_baseline_that_is_not_confirmed_again`, `test_a_roster_change_keeps_a_winner_that_is_clearly_better`.

**Third round:** A tester of that fix (a model) showed that keeping the former baseline compared levels of different sites, which was the
first bug again. The baseline is now omitted like any configuration. It still wins if it beat the later winner in its own period. Without such
a pair, it must lead after half of its interval's allowance for the change. That half is a judgment: the worst case would drop a baseline
of 0.94 for settings of 0.79 once a fifth site joins, and new sites that differ by more can still reverse it. No gain is claimed in either
case. Test: `test_a_former_baseline_is_not_compared_by_its_level`.

**Fourth round:** A tester of that fix (a model) doubled the sites with identical ones. Half of the allowance then turned a baseline of 0.60
into 0.35, and settings of 0.45 won. Any fixed allowance is wrong for some shift, so the rule is now: *levels of different periods are
compared only after a shift that the releases show.*

| Comparison | Evidence |
|---|---|
| A former winner or baseline against a later winner | The least favorable change among the settings that both periods confirmed, or else the first rungs' estimate |
| Trials of the `random` sampler | The first rungs' estimate, as for the surrogate |
| The baseline against the best trial, for the last confirmation | The baseline gets it if it led the former candidates by more than that trial does |
| An unconfirmed trial against a baseline that is confirmed again | The trial must be from the later period, if the baseline had won the former one |

A former winner other than the baseline had the same bug. It needs a lead of 5% of the range, so that a near tie keeps a current confirmation and its gain.

What lost: the first rungs' estimate alone cannot separate a shift from two new categorical choices, which is the third round's case. Always
confirming the baseline first would leave better settings unconfirmed wherever scores rise with the epochs. Both were rejected on paper. A first
version measured the baseline's lead at the last rung only, and an unconfirmed trial that overfits then replaced it.

In 1,200 scripted studies with one change, random shifts, limits and learning curves, the results that are over 0.05 below the best tried settings
fell from 37 to 10. 32 results improved by over 0.03, and none got worse by as much. The three testers' cases pass on real processes.

Cost: the last confirmation can go to the baseline, and better settings are then recommended unconfirmed, or not at all. With few trials in a period, the estimate can be wrong.
Tests: `test_only_better_settings_replace_a_former_baseline`, `test_only_better_settings_replace_a_former_winner`.
`test_a_former_baseline_is_not_compared_by_its_level` now has first rungs: without them, its lower level had the releases of worse settings at identical sites.

**Fifth round:** A tester of that fix (a model) showed that the baseline's change alone overstates a former winner's: where easier sites help poor
settings most, or the baseline had diverged. The former winner then beat better settings. The shift now omits diverged pairs, is also
scaled by the distance to the best score, and is at most the first rungs' estimate, unless the later winner was confirmed in both periods.
Test: `test_a_large_change_of_the_baseline_is_not_added_to_a_former_winner`.

The same tester changed the sites twice. The former winner's estimate pooled two periods, and its shift started at the first, which then counted twice. Both now
come from its latest period. Test: `test_the_shift_of_an_earlier_change_is_not_added_to_a_later_confirmation`.
