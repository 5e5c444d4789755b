# `evaluate` refused `epochs=3.0`, and `exp(log(0.1))` with `high = 0.1`

**Found by** a tester who compared the client with other samplers' output (a model). Such samplers compute budgets and log-scaled values as floats.

**Fix.** A researcher's value that is within a millionth of a bound, relative to the range or for a log scale to the bound, becomes that bound. One within a millionth of an integer becomes that integer, for
integer settings and for the client's `epochs`.

**Rejected.** A tolerance in `encode_value`: a site's policy check uses it too, and would have admitted a choice beyond the policy's bounds.

**Tests.** `tests/schema/test_rounded_values.py`.
