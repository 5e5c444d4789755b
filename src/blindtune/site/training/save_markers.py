"""Tells a trainer that skipped a save from one that keeps its state outside the checkpoint."""

from pathlib import Path

from blindtune.schema.files import create_private_directory, sync_path
from blindtune.site.policy import SitePolicy
from blindtune.site.training.directories import compute_path_key
from blindtune.site.training.training import TrainerId


class SaveMarkers:
    """Whether a trainer's health checks wrote to the checkpoint, in resumed calls and in others.

    They decide a call's `completed_epochs`, so they depend on no trial and no prediction.
    """

    def __init__(self, data_directory: Path, trainer_id: TrainerId, policy: SitePolicy) -> None:
        self._directory = data_directory / "save-markers"
        self._key = compute_path_key(
            trainer_id, policy.get_trainer(*trainer_id).get_checked_fields()
        )

    def record_check(self, is_resumed: bool, has_written: bool) -> None:
        if not (path := self._get_path(is_resumed, has_written)).exists():
            create_private_directory(self._directory)
            path.touch(mode=0o600)
            sync_path(self._directory)

    def has_check(self, is_resumed: bool) -> bool:
        return any(self._directory.glob(f"{self._key}-{is_resumed:d}-*"))

    def expects_write(self, is_resumed: bool) -> bool:
        """Return False only if there was a check with `is_resumed`, and no such check wrote."""
        return (
            self._get_path(is_resumed, has_written=True).exists()
            or not self._get_path(is_resumed, has_written=False).exists()
        )

    def _get_path(self, is_resumed: bool, has_written: bool) -> Path:
        return self._directory / f"{self._key}-{is_resumed:d}-{has_written:d}"
