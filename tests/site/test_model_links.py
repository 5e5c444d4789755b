"""A kept model's digest covers the targets of its symbolic links."""

from pathlib import Path

import pytest

from blindtune.schema.errors import InputError
from blindtune.site.training.model_export import SiteStudies


async def test_a_model_with_a_changed_link_target_is_not_exported(open_backend, tmp_path):
    driver = await open_backend("""
        def train(checkpoint_directory, epochs, **_):
            (checkpoint_directory / f"epoch-{epochs}").write_text(str(epochs))
            (checkpoint_directory / "latest").unlink(missing_ok=True)
            (checkpoint_directory / "latest").symlink_to(f"epoch-{epochs}")
            return 0.5
    """)
    await driver.train_trial(rung=2, is_confirmation=True)
    driver.end_study()
    store = SiteStudies(tmp_path / "data")
    store.export_model("study", tmp_path / "intact")

    (link_path := Path(store.summarize_studies()[0].model_path, "latest")).unlink()
    link_path.symlink_to("epoch-1")

    with pytest.raises(InputError, match="is damaged"):
        store.export_model("study", tmp_path / "output")
