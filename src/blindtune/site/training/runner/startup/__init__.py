"""The directory that precedes a training's `PYTHONPATH`, so it has no module but this one."""
