# A silent site's result delayed its replacement

Found by seed 91000857 of the deterministic simulation, and traced by a model. With K = 3 and limited slots, three sites had reported a result when one of them was cut
from the leader. An idle, unassigned site responded throughout. It got the evaluation only 2.6 s after the leader had noticed the silence, and its result came 1.0 s before the deadline, too late for a round.

A pending site is replaced as soon as it is silent. A ready one counted for as long as it might be reconnecting, which saves a training but takes 2 s and a round trip.

Within one closing window of the deadline, a ready site now counts only while it responds. Seed 84013213, which had been classified as one cut in a short deadline, passes too.
Of 126 seeds with limited slots and short deadlines, including the known failures of that kind, none abandoned more. It was not reproduced with real processes.

**Cost.** If that site returns at once, its replacement trains without need, until another evaluation needs the slot.

Test: both seeds in `test_a_schedule_keeps_p4_without_a_stall`.
