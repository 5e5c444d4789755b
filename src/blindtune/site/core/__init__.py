"""The site's state machine and the rules that it enforces. No I/O."""
