# `site status` showed an earlier agent's connections

**Found by:** a developer (a model), following a lead that the command exits with 0 while an upgrade suspends the trainers.

**How it showed:** While a restarted agent read its ledger, the status was that of its predecessor: connected, with healthy trainers.
Once the agent has published its own status, a suspension gives exit code 1.

**Cause:** `status.json` counts as current whenever the data directory is locked, and the agent first wrote it after opening the ledger.

**Fix:** The agent removes the connections and trainings from that file directly after it takes the lock. The earlier status can still be read during that one write.

**Cost:** One small write per start.

**Test:** `test_status_omits_the_connections_of_an_earlier_agent`.
