# The manual's structure

## Problem

`docs/` had 31,556 words on 28 pages (`cat docs/*.md | wc -w`), against a goal of 20,000. Three passes that shortened sentences had made it denser, and no shorter than that.
The same fact stood on up to four pages: what is not protected was in the threat model, the guarantees, the limitations and the README. The tables of keys repeated
the structs' docstrings, and the two had drifted apart: the docstring said that no *trial* starts after `max_seconds`, and the manual that no *evaluation* does.

## A first run from the guides

A model that had not read the source did each guide's job from the guides, with 3 replicas and 6 sites as processes: set-up, a study, constraints, an external sampler,
a comparison, a joint study, a trainer update, a restore and a roster change. These steps were missing or wrong:

| Step | What happened | Fix |
|---|---|---|
| "First forecast its noise" | A researcher has no list of the sites' budgets, and `plan --kit` printed only durations. | `plan --kit` prints every study's noise. |
| `blindtune evaluate` as in the guide | The default study name is outside the `allowed_studies` of the guide's own policy, so all sites declined. | The guide passes `--name`, and says why. |
| A policy that trusts a supplier | No guide had the entry, and a list of keys is refused. | The guide has it. |
| `kits/sites/NAME` | The directory has a slug and a digest, not the name. | The guide no longer names it. |
| The sampler's example | It lacked its imports and the client. | Added. |
| The constraints' example | It needed a metric and a measurement that the guide's policy lacked. | It uses that policy's metric, and names the policy's line. |
| A first `kit install` of a replica or a user | The fingerprint was explained only under later changes. | It is a step of the set-up. |
| The site's model | `model.json` has the confirmation's trial number, and `study show` the original's. | The guide says so. |
| `add-user`, `revoke-user`, `replace-replica` | Four parameters had no help. | Added, with a test of all commands. |

## Options

| Option | Words saved | Chosen |
|---|---|---|
| Shorten sentences again | Few, and at the cost of plain sentences | No |
| Merge the seven pages on safety and design into four, and drop the scheduler's tuning constants, which its modules and entries here have | About 4,300 | Yes |
| Point to `--help`, `/metrics` and the OpenAPI document. The last lacked the meaning of its query parameters, and now has it. | About 1,200 | Yes |
| Print the files' keys from their structs, with `blindtune explain` | About 3,000 | Yes |
| Merge the references of trainers and budgets into their guides, and drop what an error message already says | About 3,000 | Yes |
| Generate the tables of keys into `docs/` | None | No |

The 3,000 words of `explain` are a move, not a cut: the keys of studies, policies, workers, webhooks, scenarios and reports now stand in the docstrings, of which about a quarter
existed before. The gain is that types, ranges and defaults come from the schema, and that `tests/cli/test_explain.py` fails for a key without a description.
The cost is that a reader needs an installation, or the source, to look up a key. Without that move the manual would have about 23,000 words.

The statement and the proof of P0 are unchanged, apart from one term. To find what a cut had lost, every code span of the old pages was searched for in the new pages and in the program's output.

## A second run from the guides, after the cut

Another model did the jobs again from the shortened pages, each role from its own `pip install`, with 3 replicas and 8 sites as processes. It added a key replacement, a renewal, a replaced replica,
a start without a replica, an outdated `authority.json`, named datasets, a failing command, the tutorials, and an upgrade from 0.4.0 with a paused study. No command failed because of the product.

| Step | What happened | Fix |
|---|---|---|
| The ledger's backup | Its directory did not exist. | The command writes to the working directory. |
| The sampler's example | It needed a study and a client that no page defined. | The guide names both. |
| Replacing a replica | The cut had lost that the new one starts empty. | Restored. |
| A trainer's update | The agent stayed offline during the new entry's check, and then raised an alarm. | The guide says both. |
| `extend` and `enqueue` | The guide described their effects without their syntax. | Added. |

A comparison of the old pages with the new ones, sentence by sentence, restored about a dozen limits and reasons that had no code span, such as the roster's format versions, and that a comparison's intervals cover only the noise.
The changelog's 135 fixes of 0.4.0 became about 40 lines, since `bugs/` has each. Those that required an action moved to its upgrade steps and breaking changes.
