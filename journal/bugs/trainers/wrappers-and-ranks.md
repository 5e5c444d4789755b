# A wrapper lost the seed, and Lightning's ranks ran the runner

**Found by:** a tester (a model).

**Cause:** Optional arguments went only to a function whose visible signature named them. Lightning starts further ranks from `sys.argv`, which names the runner's script.

**Fix:** A function with `**kwargs` gets every argument, unless the function that it wraps would refuse one. That one is found through `__wrapped__`, closures, globals,
attributes and partials. If it is not found, the health check fails with a `TypeError` instead of a silent default. The runner's script, when started inside a training, calls the
function with the same arguments. Lightning 2.6.6 with `devices=2` on CPUs then passed `preflight`'s check, resume included.

**What lost** (not built): Retrying after a `TypeError`, which a wrapper that catches exceptions turns into divergence. Only naming `command` in the error, which leaves the trainer broken.

**Test:** `tests/site/test_trainer_calls.py`.
