"""The lock of a data directory. The kernel releases it when its process dies."""

import fcntl
import os
from contextlib import ExitStack
from pathlib import Path


def acquire_directory_lock(lock_path: Path, *, is_exclusive: bool = True) -> ExitStack:
    """Lock `lock_path` and its directory until the result is closed. Raises BlockingIOError.

    The directory's lock outlasts a deletion of the file. The file's lock also excludes releases up
    to 0.3.0, and other hosts of a network file system.
    """
    mode = fcntl.LOCK_NB | (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
    with ExitStack() as stack:
        descriptor = os.open(lock_path.parent, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, mode)
        if is_exclusive or lock_path.exists():
            fcntl.flock(stack.enter_context(lock_path.open("ab" if is_exclusive else "rb")), mode)
        return stack.pop_all()
