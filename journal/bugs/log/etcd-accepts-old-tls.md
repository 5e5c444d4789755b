# etcd's ports accepted TLS 1.2

**Found by** a reviewer (a model), who read etcd's defaults. The other ports require 1.3.

**Fix.** A member gets `--tls-min-version=TLS1.3` from etcd 3.5.8 on. Debian 12's 3.4.23 lacks the flag, and would exit on it, so it still accepts 1.2 from a peer with a replica's certificate.

**Test.** `test_the_ports_of_a_member_refuse_tls_1_2` passes with 3.5.16, as do all of `tests/store/`. With an older etcd it is expected to fail.
