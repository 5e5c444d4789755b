# A study blamed its search while the disks of sites hung

**Found by** a review of the design (a model), as a lead. A developer (a model) reproduced it on real processes, by blocking `fsync` at 4 of 8 sites.

**How it showed.** For 30 s the study had no `wait_reason`. Then it, and `study.stalled`, said "Waiting for the search to choose the next trials". All 8 sites were connected. `max_seconds` rightly stood still.

**Cause.** Such an agent still answers pings. The leader restarts the handshake of a site that lags behind K others, which shows it as disconnected. Without K answers no site lags, and the notice used only pings and handshakes.

**Fix.** The leader's notice also uses the barriers, as the running time does. It names the sites that are connected but do not answer, within 5 s in the same run.

**Rejected, on paper.** Showing them as disconnected: their connections work, and a backlog of the leader would empty `status --sites`.

**What remains.** A follower knows only its own pings, so its API still names the search.

**Test.** `tests/coordinator/test_silent_sites.py`.
