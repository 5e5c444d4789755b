"""Ends a simulated process at a chosen file operation."""

import os
import threading

WRITE_OPERATIONS = ("mkdir", "rmdir", "rename", "replace", "unlink", "link", "fsync")


class Crash(BaseException):
    """The agent's process has died. No handler of the product catches it."""


class CrashingDisk:
    """After `remaining_count` further writes, every write fails."""

    def __init__(self, monkeypatch):
        self.remaining_count, self.has_crashed, self._lock = None, False, threading.Lock()
        monkeypatch.setattr(os, "fsync", lambda descriptor: None)
        for name in WRITE_OPERATIONS:
            monkeypatch.setattr(os, name, self._wrap_operation(getattr(os, name)))

    def _wrap_operation(self, operation):
        def run_operation(*arguments, **keywords):
            with self._lock:
                if self.remaining_count == 0:
                    self.has_crashed = True
                    raise Crash
                if self.remaining_count:
                    self.remaining_count -= 1
            return operation(*arguments, **keywords)

        return run_operation
