"""The replica process: sockets, worker processes and snapshot files."""
