# The history harness's partitions left the replicas' gRPC connections open

A tester (a model) read `experiments/promise_check/history/network_proxy.py` (bug 220). The proxy finds the replica that owns a connection in `/proc/net/tcp`.
gRPC opens IPv6 sockets with mapped IPv4 addresses, which only `/proc/net/tcp6` lists. Those connections had no owner, so no partition applied to them, and earlier runs cut only etcd's own traffic and the replicas' other connections.

**Fix.** The proxy reads both tables, and removes the prefix of mapped addresses.

**Test.** The harness is no part of the test suite. By hand, `find_socket_owners` misses a connection from a mapped address before the change, and names its process after it.
