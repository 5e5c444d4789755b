# A small `max_epochs` omits the baseline

**Found by:** an independent tester of the API (a model). **Open.**

**How it showed:** With a last rung of 27 and `max_epochs = 100`, settings of 0.70 were recommended against a baseline of 0.95. The summary says that the gain is unknown.

**Cause:** Confirmations get at most half of `max_epochs`, which allows one, and that one is a candidate's.

**Attempt:** Plan two confirmations from three times the last rung on. The baseline then wins, and the tests of results and repeats pass. It was not kept: it breaks
the documented half, leaves the search as little as a third of the epochs, and does not help below three times the last rung. Its effect on the search was not measured.

**Mitigation:** The result never had a gain, but the study's notice was empty, or named only the limit. It now says that the baseline has no released confirmation, and gives an
`extend` command that trains it. `test_the_notice_names_an_untrained_baseline_and_an_extension_that_trains_it` runs that command at five values of `max_epochs`.

**Not tried:** Training the baseline as an ordinary trial, or refusing such a study, which 0.3.0 accepts.

**Test:** `test_a_better_baseline_wins_with_a_small_max_epochs`, expected to fail at 100.
