"""Locking and syncing files and folders."""

import fcntl
import os
from contextlib import suppress
from pathlib import Path

from driftmap.model.errors import InputError


def locked(folder: Path, name: str, flags: int, role: str, if_taken: str) -> int:
    """Makes the folder, and opens and locks `name` in it, until the returned descriptor is closed."""
    try:
        folder.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(folder / name, flags, 0o644)
    except OSError as error:
        raise InputError(f"cannot use {folder} as {role}: {error.strerror}") from None
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise InputError(if_taken) from None
    except OSError:
        pass  # Some network file systems have no locks. A robot's log still refuses a `seq` twice.
    return descriptor


def sync_path(path: Path) -> None:
    """Syncs a file or a folder, if it is there. A new file is durable only once its folder is."""
    with suppress(PermissionError, FileNotFoundError):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
