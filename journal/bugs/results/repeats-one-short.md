# Repeats left the baseline one short, and a high priority waited

**Found by:** an independent tester who followed up earlier leads (a model).

**How it showed:** `--repeats 6` gave 7 and 6 confirmations. A new study of priority 100 waited for a turn of every study of priority 0.01.

**Cause:** The budget assumed that the first confirmations existed, and its quotient was rounded down. Ties of the virtual time went to the
oldest study.

**Fix:** The budget counts the missing confirmations, with a margin. Ties go to the highest priority.

**Cost:** None.

**Test:** `test_repeats_of_an_unconfirmed_study_confirm_its_baseline_as_often`, `test_a_new_study_with_a_high_priority_goes_first`.
