"""Locking, syncing and removing files and folders."""

import errno
import fcntl
import os
import re
import shutil
from collections.abc import Callable, Iterable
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
        except OSError as error:
            # Some network file systems can't sync a folder, and have no need to.
            if not (error.errno in (errno.EINVAL, errno.ENOTSUP) and path.is_dir()):
                raise OSError(error.errno, f"cannot sync: {error.strerror}", str(path)) from None
        finally:
            os.close(descriptor)


def named(pattern: str) -> Callable[[Path], object]:
    return lambda path: re.fullmatch(pattern, path.name)


def own_part(entry: Path, is_own: Callable[[Path], object]) -> list[Path]:
    """What may be removed of a folder to which users may have added: all of it, or the entries that are ours.

    Of a link to a folder it is the link or nothing.
    """
    if not entry.is_dir():
        return []
    own = [path for path in entry.iterdir() if is_own(path)]
    if entry.is_symlink():
        return [entry] if own else []
    return own if strays_in(entry, is_own) else [entry]


def strays_in(folder: Path, is_own: Callable[[Path], object]) -> list[Path]:
    """Its entries that are neither ours nor the leavings of a file browser or a write that was cut short."""
    paths = sorted(folder.iterdir()) if folder.is_dir() else []
    return [p for p in paths if not (is_own(p) or p.name == ".DS_Store" or p.name.endswith("partial"))]


def remove(paths: Iterable[Path]) -> None:
    for path in paths:
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)


def require_utf8_name(path: str) -> None:
    if path != path.encode(errors="replace").decode():
        raise InputError(f"the name {path!a} is not UTF-8, so the run's files can't hold it; rename it")
