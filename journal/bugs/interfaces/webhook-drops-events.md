# The webhook dropped events, and missed stalls

Three testers (models) found them (bug 183).

| Fault | Cause | Fix |
|---|---|---|
| Events beyond 1,000 were dropped | That bound was meant for a consortium without a webhook | The state drops an event after 30 days. Every event that the webhook gives up is logged |
| No alarm after the restore of an idle log | The restore's entry has the time of the backup's last one, so the alarm had expired | The alarm takes the next entry's time |
| No stall for a dead worker or a lost file | Neither counted as a fault | A lost file counts, and so do jobs of which none is leased |
| `%2F` in the URL arrived as `/` | The URL was normalized | Its escapes stay |

**Tests.** `tests/coordinator/test_notifications.py` and `test_the_url_keeps_its_escapes`.
