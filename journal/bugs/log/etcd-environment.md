# etcd did not start on a Python that needs `LD_LIBRARY_PATH`

Found by a tester (a model). The launcher, a Python program, got an empty environment, so that no `ETCD_*` variable could configure the member.

**Fix.** It inherits everything but `ETCD_*`, Go's own variables and the proxy settings. Passing only `LD_LIBRARY_PATH` would have left `LD_PRELOAD`, `PYTHONHOME` and
wrappers of `etcd` broken.

The same change raised the releases that an upgrade of etcd requires to 3.5.32 and 3.6.11. Neither upgrade has been run.

**Test.** `test_the_member_inherits_the_environment_except_for_its_own_settings`.
