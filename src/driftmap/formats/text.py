"""Text files, gzipped or not, with errors and notes that say where."""

import csv
import gzip
import os
import re
import shutil
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, TypeVar, cast

import msgspec

from driftmap.model.errors import InputError, json_flaw
from driftmap.system.files import locked

Item = TypeVar("Item")
_DRAFT = ".driftmap-unfinished"


def plain_name(path: Path) -> Path:
    """The path without a final `.gz`."""
    return path.with_suffix("") if path.suffix.lower() == ".gz" else path


def suffix_of(path: Path) -> str:
    return plain_name(path).suffix.lower()


def in_natural_order(files: Iterable[Path]) -> list[Path]:
    """So that `robot2` comes before `robot10`."""
    return sorted(files, key=lambda file: re.sub(r"\d+", lambda digits: digits[0].zfill(20), str(file)))


def files_in(folder: Path, *suffixes: str) -> list[Path]:
    """The folder's files of those types. Hidden ones, such as an archiver's `._` copies, don't count."""
    found = sorted(p for p in folder.iterdir() if suffix_of(p) in suffixes and not p.name.startswith("."))
    for path in found:
        if plain_name(path) != path and plain_name(path).exists():
            raise InputError(f"{path} and {plain_name(path).name} are both there; remove one of them")
    return found


@contextmanager
def reading(path: Path, mode: str = "rt") -> Iterator[IO[Any]]:
    opener = open if plain_name(path) == path else gzip.open
    try:
        with opener(path, mode, encoding=None if "b" in mode else "utf-8-sig") as file:
            yield cast(IO[Any], file)
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8 text; save it as UTF-8") from None
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"{path}: {getattr(error, 'strerror', None) or error}") from None


def numbered_lines(path: Path) -> Iterator[tuple[int, str]]:
    """The lines that aren't blank, each with its number."""
    with reading(path) as file:
        for number, line in enumerate(file, 1):
            if not line.isspace():
                yield number, line.rstrip("\n")


def cells_of(path: Path, line: int, texts: Iterable[str], delimiter: str) -> list[str]:
    """Of the row that begins with the first of those lines."""
    try:
        return [cell.strip() for cell in next(csv.reader(texts, delimiter=delimiter, skipinitialspace=True))]
    except csv.Error as error:
        raise error_at(path, line, error) from None


def decoded_json(path: Path, shape: type[Item]) -> Item:
    with reading(path) as file:
        text = file.read()
    try:
        return msgspec.json.decode(text, type=shape)
    except (msgspec.DecodeError, RecursionError) as error:
        raise json_error(path, error, text) from None


def json_error(path: Path, error: Exception, text: str, line: int | None = None) -> InputError:
    """About the whole file's text, or about that of one line."""
    flaw = json_flaw(error, text, line or 1)
    if flaw.startswith("line "):
        return InputError(f"{path}, {flaw}")
    return InputError(f"{path}: {flaw}") if line is None else error_at(path, line, flaw)


def require_unused(folder: Path) -> None:
    if any(path.name != _DRAFT for path in folder.glob("*")):
        raise InputError(f"{folder} is not empty; choose a new folder")
    nearest = next(path for path in (folder.absolute(), *folder.absolute().parents) if os.path.exists(path))
    if not os.access(nearest, os.W_OK):
        raise InputError(f"can't write in {nearest}; choose another --out")


@contextmanager
def new_folder(folder: Path) -> Iterator[Path]:
    """A draft, whose entries move into `folder` once all are written: files first, and then folders.

    That must hold nothing yet, so that no earlier file is lost or mixed in. A stale draft is deleted.
    """
    draft = folder / _DRAFT
    try:
        require_unused(folder)
        folder.mkdir(parents=True, exist_ok=True)
        lock = locked(
            folder, ".", os.O_RDONLY, "the output folder", f"{folder} is in use; choose a new folder"
        )
        try:
            require_unused(folder)
            shutil.rmtree(draft, ignore_errors=True)
            draft.mkdir()
            yield draft
            for entry in sorted(draft.iterdir(), key=Path.is_dir):
                entry.rename(folder / entry.name)
        finally:
            shutil.rmtree(draft, ignore_errors=True)
            os.close(lock)
    except OSError as error:
        raise InputError(f"can't write in {folder}: {error.strerror}; choose another --out") from None


def error_at(path: Path, line: int, cause: object) -> InputError:
    return InputError(f"{path}, line {line}: {cause}")


class Notes:
    """Things that the user should know, each told once, with its first place and how often it happens."""

    def __init__(self) -> None:
        self._places: dict[str, tuple[str, str, int]] = {}

    def add(self, where: str, what: str, figures: str = "") -> None:
        """Only the first place's `figures` are told."""
        first, figures, count = self._places.get(what, (where, figures, 0))
        self._places[what] = first, figures, count + 1

    def lines(self) -> list[str]:
        return [
            f"{where}{f' and {count - 1} more' if count > 1 else ''}: {figures and f'{figures}, '}{what}"
            for what, (where, figures, count) in self._places.items()
        ]
