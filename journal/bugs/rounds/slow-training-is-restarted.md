# A training within its deadline was restarted until it missed it

A tester (a model) ran 12 equal sites whose trainings took 36 s, with `seconds_per_epoch = 4` and a deadline of 63 s. Eleven sites called the trainer two or three times, and the evaluation was abandoned (bug 204).

**Cause.** An overdue training is predicted to need twice its excess time, and an idle site only the declared time. Each revision therefore moved the evaluation from running groups to idle ones,
which cancelled the trainings and made those groups the idle ones. A running training was kept only if its group had a dropout.

**Fix.** A prediction can add sites to an evaluation. A running training is withdrawn only once K chosen sites have reported their results. That replaces the rule for groups with a dropout, and applies to confirmations too.

**Cost.** None that 20 seeds in virtual time can show. The deviation between seeds is about 9 h, because each run takes other trials.

| Mean hours, with only this change (without it) | Campaign | Median study |
|---|---|---|
| `hospitals_12`, seeds 101 to 116 | 42.8 (40.4) | 28.5 (29.9) |
| `hospitals_24`, seeds 101 to 104 | 49.3 (52.0) | 35.0 (35.4) |

One run of each version abandoned an evaluation.

**Not built.** Raising the idle sites' predictions by the running trainings' times would save the added trainings of a study's first trial. It is one more estimate, and no deadline depends on it.

**Test.** `test_a_training_that_exceeds_its_prediction_is_not_restarted`, of whose 27 cases 13 fail without the fix.
