# A site hid failed downloads, or exited at one

Two testers (models) found them.

- With an unwritable `shared-models/`, the site logged "the connection failed", and `site status` was healthy. A disk's error now raises an alarm that names the directory.
  It marks the scoring trainers as unhealthy until a download succeeds or none is needed, as does any download that fails six times. The site does not decline, since the fault may pass.
- Each download read the kit again, so the agent exited if the kit had been moved. It now uses the credentials of its start.

**Tests.** `test_site_reports_a_directory_that_it_cannot_write` and `test_a_download_uses_the_credentials_of_the_agent_s_start`.
