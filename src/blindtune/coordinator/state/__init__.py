"""The fold of the log. Everything else in the coordinator only reads it."""
