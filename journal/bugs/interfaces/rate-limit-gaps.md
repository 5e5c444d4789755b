# One site escaped the rate limits

**Found by** an independent tester of the guards (a model).

**Symptom.** 300 kB of compressed `running_ids` stopped the releases for over 10 s, and took 2 GB. Empty WebSocket fragments
passed at 67 MiB/s.

**Cause.** The limits counted one field's ids, and only the payloads of complete messages.

**Fix.** Bytes are charged where the transport delivers them. Every array, list and table of a message is charged by its decoded
size, which also drives the back pressure towards the leader.

**Cost.** One more Python call per read, and one pass over each message's fields. Not measured.

**Test.** The case `running id flood` in `tests/coordinator/test_gateway.py`, and
`test_fragments_of_an_unfinished_message_count_as_bytes` in `tests/coordinator/test_site_limits.py`.
