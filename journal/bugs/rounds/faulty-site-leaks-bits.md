# A faulty site leaked bits of its values, and could be counted without noise

Both were found by reading, the second by a model tester.

- If a bit flipped between the checksum and the masking, the leader learned the error's syndrome, whose sign is that bit of the noised score.
- A site whose range check failed submitted zeros without noise, with a valid signature and pads. A lying coordinator could make it a survivor, which removes one site's noise and one member of a whole group.

The cause of both was that the site left the rejection to the leader. It now makes the leader's check on its own masked vector, and after either failure sends `Abstain` with `is_faulty`.
Its ledger records no submission, so it confirms no commit that lists it. The leader counts that answer as an invalid submission, and excludes the site at the third as before.
A flip after the check concerns a masked word, whose bits are uniform.

Stopping the agent was the alternative. It would restart, and cost its group every round in which it is awaited, with nothing in the log to name it.

Cost: one dot product per submission, beside the 240 for the masks' syndromes, and one byte per `Abstain`. Test: `tests/lying_coordinator/test_faulty_site.py`.
