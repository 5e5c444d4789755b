# The secrecy test matched a zero pad

Found by CI: `test_the_coordinator_holds_no_score[True]` found site 3's noised score, `00 00 00 00 00 c4 60 d1` in big-endian order, in what the coordinator had received.

**Cause.** The match was in `Submit.pads` of site 2, which never has that score: its own pad, which is always zero, and the first 3 random bytes of the next one.
Hundreds of patterns have only 3 significant bytes, and every submission has such a boundary, so a change of the run's random bytes can produce a match.

**Fix.** The search omits pads that are all zero. Its patterns, seed and workload are the same, and `test_the_search_finds_the_scores_of_an_unmasked_protocol` still finds unmasked scores.

**Failed attempt.** `c4 60` is also a MessagePack header, but a search of the decoded fields had the same match.

**Second check**, by a model that did not write the change. It was a coincidence: with every score raised by 0.0001, that submission's masked values changed, and the same 8 bytes stayed at
offset 27 of its pads. Pads depend only on the pair keys and the plan. The test is as strict, because a pad that is all zero holds no score, and every other pad is still searched.
