# A WebSocket without a protocol version had no limits

**Found by** an independent tester of the input checks (a model).

**Symptom.** One site's compressed frames on such connections cut the other sites' releases of 10 s from 60 to 6.

**Cause.** The replica opens that WebSocket only to tell a site of 0.1.0 to upgrade, and did so with aiohttp's defaults. It reads
frames while it waits for the close frame.

**Fix.** It has the byte meter and size limit of other connections, no compression, and 2 s to close.

**Test.** `test_a_refused_version_gets_no_compression_and_is_metered` in `tests/coordinator/test_gateway.py`.
