import os
import re

import msgspec
import pytest

from blindtune.schema.errors import InputError
from blindtune.schema.files import MAX_FILE_BYTES, load_toml_file, write_file_atomically


class Item(msgspec.Struct, forbid_unknown_fields=True):
    count: int


class Document(msgspec.Struct, forbid_unknown_fields=True):
    items: list[Item] = []
    limits: dict[str, int] = {}


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    path = tmp_path / "document.toml"
    path.write_bytes(b"\xef\xbb\xbf[[items]]\r\ncount = 3\r\n")
    assert load_toml_file(path, Document) == Document([Item(3)])


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('items = [{count = 1}, {count = "x"}]', "items[1].count = 'x': Expected `int`"),
        ("items = [{cuont = 1}]", "items[0]: unknown field `cuont`; did you mean `count`?"),
        ('limits = {a = "x"}', "{'a': 'x'}"),
        ("other = 1", "unknown field `other`"),
        ("items = ]", "line 1"),
        ("\r\nitems =\xa0[]\r\n", r"line 2, column 8): 'items =\xa0[]'"),
        pytest.param("items = " + "[" * 100_000, "invalid TOML", id="nesting"),
        pytest.param("#" * (MAX_FILE_BYTES + 1), "exceeds the limit", id="size"),
    ],
)
def test_errors_name_the_file_and_the_cause(tmp_path, text, expected_message):
    path = tmp_path / "document.toml"
    path.write_text(text)
    with pytest.raises(InputError, match=f"document.toml.*{re.escape(expected_message)}"):
        load_toml_file(path, Document)


def test_failed_write_keeps_the_previous_content(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError("no space left on device")

    path = tmp_path / "key"
    write_file_atomically(path, b"first")
    assert path.stat().st_mode & 0o777 == 0o600
    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="no space"):
        write_file_atomically(path, b"second")
    assert path.read_bytes() == b"first"
    assert list(tmp_path.iterdir()) == [path]
