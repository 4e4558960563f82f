"""Counts what one robot holds, on its disk and in its memory."""

import gc
import re
import sys
from collections import Counter, deque
from collections.abc import Callable, Iterator
from functools import cache
from io import BytesIO
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import NamedTuple

import numpy as np
from numba.core.runtime.nrt import MemInfo

from driftmap.engines.clustered.recovery.standby import Standby
from driftmap.engines.clustered.sums.held import SIDES, HeldSum
from driftmap.engines.clustered.wire import topics
from driftmap.engines.clustered.wire.sums import Account
from driftmap.exchange import Archive
from driftmap.model.messages import Record
from driftmap.robot.disk import Disk, MemoryDisk
from driftmap.robot.inline import InlineRobot
from driftmap.system.shelf import Shelf

_PARTS = re.compile(
    r"driftmap\.(?:engines\.clustered\.(?!wire|chain)(\w+)\.|(exchange|robot|upgrade)|.*\.(?:engine|mapper)$)"
)
_NOT_MEMORY = MemoryDisk, Archive, BytesIO, type, ModuleType, CodeType, BuiltinFunctionType, np.dtype


class Count(NamedTuple):
    """The name of one count, such as `records`, `term`, `bytes`."""

    section: str
    kind: str
    unit: str


def kind_of_record(record: Record) -> str:
    if not record.body:
        return "withdrawn"
    if record.topic == topics.ATTESTATION_TOPIC:
        return "attestation"
    try:
        return topics.subject_of(record.topic).name.lower()
    except ValueError:
        return f"topic {record.topic}"


def on_disk(disk: Disk) -> Counter[Count]:
    """All but the log. It takes a real disk too."""
    counts, archive = Counter[Count](), disk.archive

    def add(section: str, kind: str, body: bytes) -> None:
        counts[Count(section, kind, "items")] += 1
        counts[Count(section, kind, "bytes")] += len(body)

    for held in (held for source in archive.prefixes for held in archive.read(source, 0)):
        add("records", kind_of_record(held.record) if held.live else "tombstone", held.record.body)
    for record in archive.replaced:
        add("records", "replaced", record.body)
    for key, note in disk.notes().items():
        counts[Count("notes", _kind_of_note(key), "bytes")] += len(key) + len(note)
    for whole in archive.sums.wholes():
        add("sums", "held", b"".join(whole.bodies))
        held = HeldSum.of(whole.sum, whole.version, whole.bodies)
        for account in map(held.account, SIDES):
            for kind in "ranges", "needs", "rejected":
                counts[Count("sums", kind, "items")] += len(getattr(account, kind))
    counts[Count("sums", "absorbed", "items")] = len(archive.sums.versions) - len(archive.sums.rows)
    return +counts


def _kind_of_note(key: bytes) -> str:
    prefix = max((x for x in _note_prefixes() if key.startswith(x)), key=len, default=key[:8])
    return prefix.decode(errors="ignore").strip("/")


@cache
def _note_prefixes() -> set[bytes]:
    """Every module names the beginnings of its keys in constants, so a new kind of note shows by itself."""
    modules = [module for name, module in sys.modules.items() if name.startswith("driftmap.")]
    constants = (pair for module in modules for pair in vars(module).items())
    return {x for name, x in constants if isinstance(x, bytes) and name.endswith(("NOTE", "PREFIX"))}


def in_memory(robot: InlineRobot) -> Counter[Count]:
    """Bytes, by section, the part of the robot and the attribute through which they are first reached.

    The standby comes last, so it has only what nothing else needs. Shelves' files are the section `scratch`.
    """
    sizes, seen, standbys = Counter[Count](), {id(robot)}, list[object]()

    def walk(waiting: deque[tuple[object, str, str]], is_standby: bool) -> None:
        while waiting:
            thing, part, holder = waiting.popleft()
            if isinstance(thing, Standby) and not is_standby:
                standbys.append(thing)
                continue
            if is_part := _PARTS.match(type(thing).__module__):
                part = "standby" if is_standby else is_part[1] or is_part[2] or "engine"
            elif isinstance(thing, Account) and not is_standby:
                part = "accounts"
            sizes[Count("memory", part, holder)] += _bytes_of(thing)
            if isinstance(thing, Shelf):
                sizes[Count("scratch", part, holder)] += thing._end
            for name, held in _held_by(thing):
                if id(held) not in seen and not isinstance(held, _NOT_MEMORY):
                    seen.add(id(held))
                    name = f"{type(thing).__name__}.{name}" if is_part and name else holder
                    waiting.append((held, part, name))

    walk(deque([(robot, "robot", "")]), is_standby=False)
    walk(deque((standby, "standby", "") for standby in standbys), is_standby=True)
    return sizes


def garbage_of(work: Callable[[], object]) -> int:
    """How many objects it leaves in cycles. A robot keeps those until a full collection, which is rare."""
    gc.collect()
    gc.disable()
    try:
        work()
        return gc.collect()
    finally:
        gc.enable()


def _bytes_of(thing: object) -> int:
    """An array that a kernel has made keeps its numbers in a `MemInfo`, whose own size leaves them out."""
    return sys.getsizeof(thing) + (memoryview(thing).nbytes if isinstance(thing, MemInfo) else 0)


def _held_by(thing: object) -> Iterator[tuple[str, object]]:
    """With the attribute's name, if it has one. Of code, only the robot's own closures count."""
    if isinstance(thing, np.ndarray):
        yield "", thing.base
    elif isinstance(thing, FunctionType):
        cells = thing.__closure__ if thing.__module__.startswith("driftmap.") else None
        yield from (("", cell) for cell in cells or ())
    elif not type(thing).__module__.startswith(("logging", "numba", "benchmarks")):
        yield from getattr(thing, "__dict__", {}).items()
        yield from (("", held) for held in gc.get_referents(thing))
