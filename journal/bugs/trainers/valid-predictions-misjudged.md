# Log-probabilities looked diverged, and padding got a trainer refused

**Found by:** an independent tester of the clients and connectors (a model), by reading the code.

**How it showed:** A tree's multi-class log-probabilities, which are mostly -inf, got a diverged run's delay. Too high a
`positive_records` failed the first check instead of being padded, which also told the coordinator about the class's size.

**Cause:** Every non-finite value counted towards a divergence, and the first check refused any problem.

**Fix:** -inf beside a finite value of the same record counts as finite. Padding is only a warning.

**Test:** `test_logarithms_of_zero_probabilities_are_no_divergence` and `test_too_high_a_class_count_is_a_warning_and_no_refusal`.
