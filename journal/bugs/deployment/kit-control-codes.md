# `kit show` printed a received kit's control codes

**Found by** an independent tester of the guards (a model).

**Symptom.** A replica's host with a line break and an escape sequence printed forged lines, and concealed the real roster.

**Cause.** `ipaddress` accepts any text as the scope of an IPv6 address. Error messages quoted unknown field names raw too.

**Fix.** A scope must be an interface name. `kit show` verifies the kit's signature first, and the command line escapes control
characters in every error.

**Cost.** None.

**Test.** `test_kit_show_prints_no_control_code` in `tests/deployment/test_kit_integrity.py`.
