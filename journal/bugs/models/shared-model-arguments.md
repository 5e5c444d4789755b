# The check of a template and the scoring of a model differed

**Found by:** a tester (a model), as bugs 184, 187 and 195, and three leads.

**How it showed:** A `predict` that used `weights.values()` passed the check, and then scored a perfect model as chance. With `validation_records = 1`, `evaluate` preferred a model of accuracy 0.1 to one of 0.9.
A further rank of `predict` crashed. In tests of the leads, labels of -1 and 1 passed the template's check, `FloatingPointError` was a visible failure, and a tensor `a.npy` got the values of `a`.

**Cause:** The template was parsed by `load_file`, which keeps the file's order, and a model by `load`, whose order is random. The indices were `range(validation_records)`, although 1 stands for any count.
The runner had a second, shorter path for `predict`.

**Fix:** The one function that writes the trainer's archive orders every model as the template. The policy refuses `validation_records = 1` with `shared_models`: the agent cannot know the count. `predict` and `train` share the runner's path.
The template's check refuses invalid predictions, as a trainer's does, and names that an archive confuses. Until it has passed, the site does not offer the trainer, so `evaluate` is refused instead of waiting.
A second tester (a model) showed the lead on invalid predictions with logits: 0.35 against 0.00 for models of 0.70 and 0.95. Those of a later model now show in `site status`.

**Cost:** A policy with `validation_records = 1` and `shared_models` must be edited.

**Tests:** `tests/shared_models/test_model_arguments.py`.
