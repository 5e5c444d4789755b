"""The leader's side of the aggregation rounds. No I/O."""
