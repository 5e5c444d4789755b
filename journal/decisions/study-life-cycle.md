# One table for a study's life cycle, and a result's status in every view

## The problem

A study's condition was spread over `state`, `paused_time` (which also meant "queued") and `is_result_pending`. Each command had its own checks of those,
and users saw only `running`. Separately, `notices.py` and `omissions.py` (399 lines) derived again from the releases what the search had already decided,
and disagreed with it: a tie read as "no trial beat the baseline", and one failed site as four missing ones.

## The life cycle

`schema/life_cycle.py` has 8 phases and 12 triggers in one table. Commands are refused from it, and the fold follows it and raises on anything else.
`state`, `is_queued`, `is_result_pending` and the running time all follow from the phase.

| Option | Outcome |
|---|---|
| New values `queued` and `final_stage` of `state` | Rejected. A client of 0.4.0 cannot decode them, and scripts that poll while `state == "running"` would stop early. |
| A separate `phase` beside `state` | Chosen. No documented value changes. |
| Derive the final stage from the first confirmation | Rejected. Confirmations overlap the search in large studies, so the leader logs `FinalStageStarted`. |
| A fold that applies any record | Rejected. The leaders of formats 1 to 4 logged only transitions of the table (read in their source; their sample logs replay). Two tests had written impossible logs. |

## The result

The API only formats the logged `Recommendation`. `result_summary.py` has the words for each reason, `notices.py` the next step, and `waiting.py` why a study waits.
A result of an earlier release keeps its recorded figures. It has no reasons, says so, and loses the sentences that 0.4.0 derived from its releases.

An acceptance is a separate field, not a third status: it changes no evidence. It ends when the study runs again. It is ordered like other commands, so a delayed
`accept` cannot adopt the result of a later extension. Sites get the winner whatever its status, because withholding it would take models from hospitals that get one today.

## Waiting for slots

A running study waits for slots if it has no evaluation with a started deadline, and none has closed for 10 s. That follows from the log, so every replica says the same.
A flag in the scheduler would be known only to the leader, and reads go to any replica.

A first version had `running_seconds` in the API. Two reads of a running study then differed, which broke the comparison of a repeated `create` with the first answer.

## Enqueueing on an ended study

| Option | Outcome |
|---|---|
| Store the configurations until an `extend` | Rejected. An acknowledged configuration might never run, which was an earlier bug. |
| Let `extend` wait a moment for an `enqueue` | Rejected. It is still a race. |
| Raise the limits in the enqueue's own record | Chosen. An ended study gets exactly one trial per configuration, and the search replaces none that fails. |
