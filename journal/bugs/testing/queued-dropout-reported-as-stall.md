# "A deadline started late" was a false alarm of the checker (fixed)

Seen twice with 60 real sites (`hospital_week_twin`), each time for one evaluation. A third run of the same seed had no stall, because real timing differs.

Virtual clusters of 8 to 16 sites with 1 to 4 slots, dropouts and outages showed it in 7 of 46 seeds. A deadline starts once every assigned site has
started its training. The checker left out each site that *would later* withhold its report, even while the evaluation was still in that site's queue.
The leader cannot know that, and was right to wait. It needs a dropout at the only site that has not started, which is typical of a confirmation at the slowest site.

A refusal now counts only from the decline, or from the start of the training whose report is withheld. All 7 seeds pass.

Wrong guesses, from reading the leader: a `Sync` forgets that a site had started a withdrawn training, and a barrier omits an evaluation whose
results happen to number as many as its assigned sites. Neither occurred in those seeds.

A later run reported "an assigned site with a free slot did not train", another false alarm. The checker ordered assignments by their first arrival, so the
`Sync` of a returning site, which arrived 0.3 s after a newer update, restored withdrawn sites. It now orders them by the log's index
(`test_a_delayed_sync_does_not_restore_an_earlier_assignment`).

Test: `test_a_dropout_delays_a_deadline_only_until_its_training_starts`.
