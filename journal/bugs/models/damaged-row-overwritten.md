# A damaged row of the study table was overwritten without an alarm

**Found by:** a tester (a model), as bug 202.

**How it showed:** After one flipped bit and a restart, `site report` had no scores, and `site status` exited with 0.

**Cause:** An update took a damaged row for a missing one, and ran before the search for damage.

**Fix:** The update first renames the file to `NAME.json.damaged`, and every such file raises an alarm at each start until it is deleted. The new row still gets its result from the ledger. `site report` refuses a damaged row.

**Rejected** on paper: refusing the update, after which the site would keep no model of that study until someone acted.

**Cost:** None.

**Tests:** `test_a_replaced_row_raises_an_alarm_and_keeps_its_file`.
