# The choices 1 and 1.0 counted as one

**Found by:** a tester (a model), as a lead that a second tester confirmed.

**How it showed:** `site report` called the winner `max_features = 1.0` the baseline `1`, and averaged their scores. A region that blocked one also blocked the other.

**Cause:** Python's `==` merges 1, 1.0 and True.

**Fix:** The report and the choice of a model compare the values' JSON. A region does so where the policy has both choices; elsewhere a study's 1 stands for the policy's 1.0, and must stay blocked with it.

**Cost:** None.

**Tests:** `test_choices_that_python_calls_equal_are_two_configurations` and `test_a_failing_choice_does_not_block_an_equal_one_of_another_type`.
