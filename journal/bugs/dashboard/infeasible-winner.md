# An infeasible trial was shown as the winner

A tester (a model) found it in Chromium (bug 167). A trial with a feasibility of under 1% had "Best score", "Recommended settings" and a green "winner".

**Cause.** Only the summary and one card read the feasibility.

**Fix.** Below the 90% that a confirmed result needs, every view of the score or the settings says "may be infeasible", and below 50% "infeasible". The overview sorts such a study with those that have no result,
observed trials that miss a constraint are marked, and the notice keeps the probability after `study accept`.

**Test.** `test_an_infeasible_result_is_marked_wherever_it_appears`.
