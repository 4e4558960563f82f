"""Which paths are bags, and which files make up one."""

import re
from itertools import filterfalse
from pathlib import Path

from driftmap.formats.text import in_natural_order, suffix_of
from driftmap.model.errors import InputError

METADATA = "metadata.yaml"
_PART = re.compile(r"(?i)[^.].*\.(bag|mcap|db3)(\.zstd)?")
_OF_DATA_SETS = ".g2o", ".csv", ".dat"


def is_bag(path: Path) -> bool:
    if not path.is_dir():
        return _is_part(path)
    if (path / METADATA).is_file():
        return True
    files = list(path.iterdir())
    is_other_input = any(file.is_dir() or suffix_of(file) in _OF_DATA_SETS for file in files)
    return any(map(_is_part, files)) and not is_other_input


def storage_of(file: Path) -> str:
    """One of bag, mcap and db3."""
    return file.name.lower().removesuffix(".zstd").rpartition(".")[2]


def write_ahead_file(file: Path) -> Path:
    """Where a killed recorder leaves the last messages of a SQLite bag."""
    return Path(f"{file}-wal")


def unlisted_parts(folder: Path) -> list[Path]:
    """The files of a split bag that no metadata lists. A recorder's names for them differ only in digits."""
    for file in filterfalse(is_blank, folder.glob("*.bag.active")):
        raise InputError(f"{file.name} is unfinished; run `rosbag reindex` on it, and take off its .active")
    files = in_natural_order(filter(_is_part, folder.iterdir()))
    files = [file for file in files if not _is_replaced(file)]
    if len({re.sub(r"\d+", "0", file.name.removesuffix(".zstd")) for file in files}) > 1:
        raise several_bags_error()
    return files


def several_bags_error() -> InputError:
    return InputError("its files are several bags, and not the parts of one; name one bag for each robot")


def is_blank(file: Path) -> bool:
    """A power cut leaves a new file with no bytes, or with zeros."""
    with file.open("rb") as opened:
        return not any(block.strip(b"\0") for block in iter(lambda: opened.read(2**16), b""))


def is_part_name(name: str) -> bool:
    return bool(_PART.fullmatch(Path(name).name))


def _is_part(file: Path) -> bool:
    return is_part_name(file.name) and file.is_file()


def _is_replaced(file: Path) -> bool:
    """`rosbag compress` and `rosbag reindex` leave the original beside the new file."""
    return file.name.endswith(".orig.bag") and file.with_suffix("").with_suffix(".bag").exists()
