"""The agent process: connections, status and preflight checks."""
