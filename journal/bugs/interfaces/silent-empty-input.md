# An empty backup and a NaN limit were accepted

Noted by independent testers of the operator's tools and of the clients (models).

`log backup` of an empty replica succeeded. It now fails. A file does not show whether its replica lags, so the command prints its last entry's time.

JSON turned `max_seconds = nan` into null, which means no limit. The definition and `extend` refuse it before it is encoded.

Tests: `test_an_empty_log_is_no_backup` and `test_a_limit_that_json_cannot_carry_is_refused`.
