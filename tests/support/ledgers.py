"""Reads a site's ledger file."""

from blindtune.site.ledger.entries import decode_entry
from blindtune.site.ledger.file import LedgerFile


def read_ledger_entries(path):
    with LedgerFile(path) as file:
        return [decode_entry(payload) for payload in file.read_entries()]
