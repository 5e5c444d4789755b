# `extend` removed missing repeats from the notice

**Found by:** a developer (a model), while testing the notice after an extension.

**How it showed:** An outage abandoned the confirmations of `confirm --repeats 6`, and the notice named them. After `extend`, they were neither run nor named.

**Cause:** The request existed only in the latest extension record, which `extend` replaces.

**Fix:** `StudyProgress.repeat_requests` keeps a request until a later one has at least its count. The notice names each one's missing confirmations.

**Cost:** A snapshot field. A request that an extension replaced before a snapshot of 0.3.0 is not recovered.

**Tests:** `test_missing_repeats_are_run_or_named_after_an_extension` and `test_a_lower_repeat_count_does_not_remove_missing_repeats_from_the_notice`. Neither uses real processes.
