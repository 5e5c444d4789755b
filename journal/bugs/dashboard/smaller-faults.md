# Smaller faults of the dashboard

A tester (a model) found them in Chromium (bug 173).

| Fault | Fix |
|---|---|
| At 390 px, different names were cut to the same text | Names wrap in narrow tables, and have their own line in the overview |
| The link to a replica that is down too signed the user out | The session stays wherever [a sign-out can still reach it](dashboard-sign-out.md) |
| The chart named a confirmation, and the card its original trial | Both name the original. A confirmation names the trial that it repeats, and the winner's is a point among the learning curves |
| Raw backticks, unquoted `"True"`, no skip link, no `roster_warnings` | Each is shown |
| *Back* lost the order and the scroll position | Both stay |
| `simulate --dashboard` printed its link too early | It waits for a leader. This one has no test |

**Tests.** `tests/api/test_dashboard_navigation.py` and `test_views_name_the_winner_by_one_number`.
