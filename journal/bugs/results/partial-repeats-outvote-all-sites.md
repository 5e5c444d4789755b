# Repeats at the fast sites outvoted the confirmation at all sites

**Found by:** a model tester of results (bug 160).

**How it showed:** Without a fault, 54.7 ms was confirmed for a released and true 80 ms, and a winner of 0.718 against a baseline of 0.750.

**Cause:** Each release at K sites had an independent error, although all lacked the same slow group. Their difference from the complete release counted as seed variance.

**Fix:** [One model of the missing sites](../../decisions/mean-over-all-sites.md). A rival with a significant lead at K sites trains at every site before it can win.

**Result:** The script's wrong winner appeared in 0 of 24 studies on real processes, against 9 of 36 with only the shared error.

**Cost:** With a common seed, the repeats on idle slots measure the seed's effect, but hardly narrow the interval by themselves.

**Tests:** `test_repeats_at_the_fast_sites_do_not_outvote_a_confirmation_at_all_sites`, `test_repeats_at_the_fast_sites_do_not_hide_a_violated_constraint`.
