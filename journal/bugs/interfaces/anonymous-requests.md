# Requests without a token slowed the leader

**Found by** an independent tester of the guards (a model).

**Symptom.** 64 clients without a token cut the releases of 10 s from 64 to 16 with public requests, and to 21 with refused ones.
Idle connections had no limit.

**Cause.** TLS handshakes and requests run on the rounds' event loop, and only users had limits.

**Fix.** The API accepts its sockets itself, so that it can pace each address before the handshake. Until a connection has shown a
valid token, its requests are paced too, it has an idle timeout, and a newer one can displace it. The same clients then left 54 and
59 of 59 releases (one run each, on three shared cores).

**Rejected.** Refusing an address over its limit, or one rate for all addresses: a stranger could then lock out the users.

**Cost.** A user who shares an address with such clients waits about 5 s for a new connection. Many addresses, or TLS handshakes
on the sites' port, still need a firewall.

**Test.** `tests/api/test_anonymous_limits.py`.
