"""A trainer can find its latest checkpoint file by `getmtime` or `getctime`."""

import os

import pytest

from blindtune.site.training.directories import copy_directory, make_links_relative


@pytest.mark.parametrize("pattern", ["epoch-{}", "epoch-{}/model"])
def test_a_copy_has_its_change_times_in_the_order_of_modification(tmp_path, pattern):
    source, copy = tmp_path / "source", tmp_path / "copy"
    epochs = [3, 11, 7, 0, 9, 1, 10, 5]
    for index, epoch in enumerate(epochs):
        path = source / pattern.format(epoch)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        for entry in (path, path.parent):
            os.utime(entry, (index, index))

    copy_directory(source, copy)

    for name in (pattern, "epoch-{}"):
        paths = [copy / name.format(epoch) for epoch in epochs]
        change_times = list(map(os.path.getctime, paths))
        assert change_times == sorted(set(change_times))
        assert list(map(os.path.getmtime, paths)) == list(range(len(epochs)))


def test_rewriting_a_link_keeps_the_modification_times(tmp_path):
    link = tmp_path / "epoch-1/weights"
    link.parent.mkdir()
    link.symlink_to(tmp_path / "weights")
    for path in (link, link.parent):
        os.utime(path, (5, 5), follow_symlinks=False)

    make_links_relative(tmp_path)

    assert str(link.readlink()) == "../weights"
    assert link.lstat().st_mtime == link.parent.stat().st_mtime == 5
