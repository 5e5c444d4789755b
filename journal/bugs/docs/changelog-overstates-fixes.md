# The changelog of 0.5.0 overstated five fixes

A reviewer (a model) compared the changelog with the manual (bug 223). It announced as fixed, without the limits that the manual gives: old disks, rollbacks, any K sites finishing a round, expiring evaluations, and faults in masked values.

**Cause.** Each entry described the case that its fix had closed, as if that were the whole kind.

**Fix.** Each entry now names what remains. No test reads the changelog. The remaining cases of old disks, rollbacks and expiring evaluations have expected-failure tests.
