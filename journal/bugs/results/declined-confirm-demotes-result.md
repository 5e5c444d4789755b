# A `confirm` that no site could serve made a confirmed result provisional

**Found by:** a model tester of the upgrade. It also showed without an upgrade, after the sites had raised their noise floor or updated their trainer.

**How it showed:** The command was accepted, every site declined the study, and the result became provisional although no release had changed. The notice then advised `confirm` again.

**Cause:** Only `create` compared a study with the sites' policies. And the result rule counted the requested repeats as missing, whether or not any site had tried one.

**Fix:** `confirm`, `extend` and `enqueue` of an ended study are refused, with the sites' causes, unless the sites that still serve it can release a useful total. Counting them against K had left a study waiting for the one site that split its only group. The leader and the sites share the check of the noise floor.
If a study stops before any site has tried a requested repeat, the rule judges its result without that request.

**Cost:** A user cannot submit the command before the sites have restored their policies.

**Tests:** `tests/studies/test_declined_commands.py`.
