# An alarm's sync revealed that an untrusted model had failed on a record

**Suspected** in a review (by a model) of the [durable alarms](../trainers/alarm-lost-by-kill.md), and then measured. No release had it.

**Symptom.** An untrusted model can fail on one chosen record. The block's alarm then stopped the agent's event loop for one sync, so a ping showed the failure.
The coordinator could repeat that without a charge, by cancelling each evaluation.

**Cause.** `raise_alarm` waits for its sync, and woke the loop that sends reports. Before that change the sync still occupied the ledger's thread, behind which round responses queue.

**Fix.** The scorer's alarms are committed without a sync, in the ledger's thread, and nothing waits for them. They outlast a kill, and the ledger's next sync covers them.
The other alarms accompany a decline, a suspension or a new handshake, which the coordinator sees anyway.

| Longest stall of the loop in one block, with syncs of 200 ms, three runs | The block succeeds | It fails |
|---|---|---|
| Before | 16, 11, 8 ms | 205, 204, 204 ms |
| Now | 6, 8, 8 ms | 10, 12, 13 ms |

The cores were busy. The remaining difference was not traced. Weights can cause a far larger one by [using the CPU](../../decisions/record-side-channels.md), which stays a known issue.

**Rejected on paper.** Blocks at absolute times would hide a stall in the total duration, but a pause of the agent would then give the later blocks no time, and so the worst score.

**Cost.** A power cut can lose a scorer's alarm that no ledger sync has followed.

**Test.** `test_the_alarm_of_a_block_causes_no_sync_and_no_wait`.
