"""Runs `blindtune`, and deletes an unused shared model after 20 s instead of an hour."""

from blindtune.cli.main import main
from blindtune.coordinator.runtime import model_store

model_store.UNUSED_SECONDS = 20

if __name__ == "__main__":
    main()
