# One site's profile ended leaders, or blocked every `create`

**Found by** an independent tester of the guards (a model).

**Symptom.** A `Hello` with a list nested 968 deep ended each leader that received it. A policy with 100,000 study patterns made
every `create` block the leader for over 5 s, even after that site had left.

**Cause.** Nothing bounded a profile. The gateway decoded it on a shallower stack than the one on which the leader encoded it.

**Fix.** The gateway measures a profile before decoding it, and then validates its counts, depth, types and budgets. A policy
passes the same validation when it is loaded. Profiles have a rate limit, since the log keeps them. When an earlier log is
replayed, an invalid profile keeps only its budgets; the site still enforces its own policy. The recursion limit is 1,200, so that
such a record decodes on any of our stacks.

**Cost.** A policy above the limits, such as 1,000 patterns or 256 trainers, is refused.

**Test.** `tests/coordinator/test_site_limits.py`, and `tests/virtual/test_mutated_messages.py`, which mutates every field of
every site message.
