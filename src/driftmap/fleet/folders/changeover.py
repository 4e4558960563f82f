"""How a folder passes from one run to the next: wholly or not at all, whenever the process ends.

All that is new is made in a draft folder, which holds nothing but copies. One rename commits it. The moves
that follow can be repeated, and whoever next locks the folder finishes them.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from driftmap.fleet.folder import RESULTS, RunFolder
from driftmap.system.files import sync_path

_DRAFT, _COMMITTED, _SHELF = ".next-run.partial", ".next-run", "shelf-"


@contextlib.contextmanager
def drafting(folder: RunFolder) -> Iterator[RunFolder]:
    """An empty draft, which is gone after the block. Hold the folder's lock."""
    path = folder.path / _DRAFT
    shutil.rmtree(path, ignore_errors=True)
    try:
        path.mkdir()
        yield RunFolder(path)
    finally:
        shutil.rmtree(path, ignore_errors=True)


def commit(draft: RunFolder, folder: RunFolder, last_shift: int | None) -> None:
    """The draft's entries become the folder's. If it holds a `last_shift`, that one's results are shelved."""
    if last_shift is not None:
        (draft.path / f"{_SHELF}{last_shift}").mkdir()
    for path in *draft.path.rglob("*"), draft.path:
        sync_path(path)
    _move(draft.path, folder.path / _COMMITTED)
    finish(folder)


def latest(folder: RunFolder) -> RunFolder:
    """Where the newest `run.json` is, for one who only reads."""
    committed = RunFolder(folder.path / _COMMITTED)
    return committed if committed.manifest.exists() else folder


def finish(folder: RunFolder) -> None:
    """Whatever is left of a commit. Hold the folder's lock."""
    committed = folder.path / _COMMITTED
    if (folder.path / "earlier.partial").exists() and folder.manifest.exists():
        _undo_shelving(folder)
    if not committed.exists():
        return
    for shelf in committed.glob(f"{_SHELF}*"):
        _shelve(folder, RunFolder(shelf))
    for entry in sorted(committed.iterdir(), key=lambda entry: entry.name == folder.manifest.name):
        _move(entry, folder.path / entry.name)
    committed.rmdir()


def _undo_shelving(folder: RunFolder) -> None:
    """Release 0.3 shelved results before it wrote the next `run.json`, and may have been stopped between."""
    for shelf in map(RunFolder, folder.shifts.glob("*/")):
        if not shelf.manifest.exists() or shelf.manifest.read_bytes() == folder.manifest.read_bytes():
            shelf.manifest.unlink(missing_ok=True)
            for name in RESULTS:
                if (shelf.path / name).exists() and not os.path.lexists(folder.path / name):
                    _move(shelf.path / name, folder.path / name)
            with contextlib.suppress(OSError):
                shelf.path.rmdir()


def _shelve(folder: RunFolder, shelf: RunFolder) -> None:
    for name in RESULTS:
        if os.path.lexists(folder.path / name):
            _move(folder.path / name, shelf.path / name)
    for log in shelf.earlier.glob("*/"):  # Each is the beginning of one in the draft.
        if log.is_dir():
            shutil.rmtree(log)
    shutil.rmtree(folder.path / "earlier.partial", ignore_errors=True)  # Of release 0.3: more such copies.
    folder.fleet.unlink(missing_ok=True)
    folder.shifts.mkdir(exist_ok=True)
    number = shelf.path.name.removeprefix(_SHELF)
    names = itertools.chain([number], (f"{number}-{again}" for again in itertools.count(2)))
    _move(shelf.path, next(path for name in names if not os.path.lexists(path := folder.shifts / name)))


def _move(path: Path, to: Path) -> None:
    path.rename(to)
    for parent in {path.parent, to.parent}:
        sync_path(parent)
