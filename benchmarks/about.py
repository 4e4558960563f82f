"""What a run's folder says of how its figures were made: the command, the commit and the machine."""

import os
import platform
import re
import shlex
import subprocess
from collections.abc import Sequence
from pathlib import Path

import msgspec
import psutil

from driftmap.system.cores import core_count

FILE_NAME = "about.json"
_OF_ONE_RUN = (
    "--out",
    "--keep",
    "--hosts",
    "--index",
    "--key-file",
)  # Their values are places, not settings.


class About(msgspec.Struct, frozen=True):
    command: str
    commit: str | None  # None in a copy of the tree that has no history.
    machine: str

    @classmethod
    def of(cls, words: Sequence[str]) -> "About":
        memory_gib = psutil.virtual_memory().total / 2**30
        return cls(
            _command(words), _commit(), f"{core_count()} cores of {_processor()}, {memory_gib:.0f} GiB"
        )

    def save(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / FILE_NAME).write_bytes(msgspec.json.encode(self))


def abouts_in(folder: Path) -> list[About]:
    """One for each machine."""
    return [msgspec.json.decode(file.read_bytes(), type=About) for file in sorted(folder.rglob(FILE_NAME))]


def _command(words: Sequence[str]) -> str:
    text = re.sub(rf" ({'|'.join(_OF_ONE_RUN)})[ =](?:'[^']*'|\S+)", r" \1 ...", shlex.join(words))
    return text.replace(data, "$DRIFTMAP_DATA") if (data := os.environ.get("DRIFTMAP_DATA")) else text


def _commit() -> str | None:
    def git(words: str) -> str:
        return subprocess.getoutput(f"git -C {shlex.quote(str(Path(__file__).parent))} {words} 2>/dev/null")

    commit = git("rev-parse --short=7 HEAD")
    return f"{commit} with changes" if commit and git("status --porcelain :/src") else commit or None


def _processor() -> str:
    listing = Path("/proc/cpuinfo")
    names = re.findall(r"^model name\s*: (.*)", listing.read_text() if listing.exists() else "", re.M)
    return names[0] if names else platform.processor() or platform.machine()
