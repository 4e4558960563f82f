"""A bag's messages in the order in which they were recorded, whatever its storage.

`rosbags` gives them in the order of their times, which shuffles two stretches together if a clock steps back.
"""

import shutil
import sqlite3
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, closing, contextmanager
from operator import attrgetter
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from rosbags import rosbag1, rosbag2
from rosbags.rosbag2.storage_mcap import McapReader, Schema
from rosbags.typesys import Stores, get_types_from_idl, get_types_from_msg, get_typestore
from ruamel.yaml import YAML

from driftmap.formats.bags.files import (
    METADATA,
    several_bags_error,
    storage_of,
    unlisted_parts,
    write_ahead_file,
)
from driftmap.model.errors import InputError

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

Stored = tuple[str, int, bytes]  # A message's topic, its time of logging in nanoseconds, and its bytes.
_ZSTD = b"\x28\xb5\x2f\xfd"  # How a compressed message begins. A plain one begins with a zero.
_BEFORE_AN_IDL_FILE = "=" * 80 + "\nIDL: "


class Topic(NamedTuple):
    kind: str
    encoding: str  # Of the definition.
    definition: str


class _Part(NamedTuple):
    """One open file."""

    topics: dict[str, Topic]
    read: Callable[[Collection[str]], Iterator[Stored]]


class Bag:
    def __init__(self, path: Path, stack: ExitStack) -> None:
        self._is_listed = (path / METADATA).is_file()
        if self._is_listed:
            about = YAML(typ="safe").load(path / METADATA)["rosbag2_bagfile_information"]
            files = [path / Path(name).name for name in about["relative_file_paths"]]
        else:
            files = unlisted_parts(path) if path.is_dir() else [path]
        if missing := [file.name for file in files if not file.is_file()]:
            raise InputError(f"it lacks {missing[0]}, which its {METADATA} lists")
        self._parts = [_OPENERS[storage_of(file)](_unpacked(file, stack), stack) for file in files]
        self.topics = {name: topic for part in self._parts for name, topic in part.topics.items()}

    def messages(self, topics: Collection[str]) -> Iterator[tuple[str, float, Any]]:
        """Each one's topic, its time of logging and itself. Other topics need no definitions."""
        decoders = {name: _decoder(name, self.topics[name]) for name in topics}
        middle_ns = -1
        for part in self._parts:
            first_ns = None
            for topic, logged_ns, data in part.read(topics):
                first_ns = logged_ns if first_ns is None else first_ns
                if first_ns < middle_ns and not self._is_listed:  # A recorder's parts barely overlap.
                    raise several_bags_error()
                yield topic, logged_ns / 1e9, decoders[topic](data)
            if first_ns is not None:
                middle_ns = (first_ns + logged_ns) // 2


@contextmanager
def opened(path: Path) -> Iterator[Bag]:
    try:
        with ExitStack() as stack:
            yield Bag(path, stack)
    except InputError:
        raise
    except Exception as error:  # A damaged bag fails in the libraries of its storage, each in its own way.
        raise InputError(f"it can't be read as a ROS bag: {error or type(error).__name__}") from None


def _unpacked(file: Path, stack: ExitStack) -> Path:
    if file.suffix != ".zstd":
        return file
    plain = Path(stack.enter_context(TemporaryDirectory()), file.stem)
    with zstd.open(file) as packed, plain.open("wb") as out:
        shutil.copyfileobj(packed, out)
    return plain


def _ros1(file: Path, stack: ExitStack) -> _Part:
    reader = stack.enter_context(rosbag1.Reader(file))

    def read(topics: Collection[str]) -> Iterator[Stored]:
        if wanted := [each for each in reader.connections if each.topic in topics]:
            # The reader merges its indexes by time, so it is given one, in the file's order.
            entries = [entry for each in wanted for entry in reader.indexes[each.id]]
            reader.indexes = {each.id: [] for each in wanted}
            reader.indexes[wanted[0].id] = sorted(entries, key=attrgetter("chunk_pos", "offset"))
            yield from ((each.topic, logged_ns, data) for each, logged_ns, data in reader.messages(wanted))

    return _Part({x.topic: Topic(x.msgtype, "ros1msg", x.msgdef.data) for x in reader.connections}, read)


class _Schemas(dict[int, Schema]):
    """A recorder that finds no definition gives its encoding as "unknown", and `rosbags` expects none."""

    def __setitem__(self, key: int, schema: Schema) -> None:
        super().__setitem__(key, schema._replace(encoding=schema.encoding.replace("unknown", "")))


def _mcap(file: Path, stack: ExitStack) -> _Part:
    reader = McapReader(file)
    reader.schemas = _Schemas()
    try:
        reader.open()
    except rosbag2.ReaderError as error:
        advice = "If its recorder was killed, mend it with `mcap recover`"
        raise InputError(f"{file.name} can't be read as a ROS bag: {error} {advice}") from None
    stack.callback(reader.close)

    def read(topics: Collection[str]) -> Iterator[Stored]:
        wanted = [each for each in reader.connections if each.topic in topics]
        return ((each.topic, logged_ns, data) for each, logged_ns, data in reader.messages_scan(wanted))

    topics = {
        each.topic: Topic(each.msgtype, f"ros2{each.msgdef.format.name.lower()}", each.msgdef.data)
        for each in reader.connections
    }
    return _Part(topics, read)


def _sqlite(file: Path, stack: ExitStack) -> _Part:
    """`rosbags` would ignore a write-ahead file, and misread a path with `#` or `%`."""
    file = file.resolve()
    mode = "mode=ro" if write_ahead_file(file).exists() else "immutable=1"
    database = stack.enter_context(closing(sqlite3.connect(f"{file.as_uri()}?{mode}", uri=True)))
    defined = {}
    if database.execute("PRAGMA table_info(message_definitions)").fetchall():
        query = "SELECT topic_type, encoding, encoded_message_definition FROM message_definitions"
        defined = {row[0]: Topic(*row) for row in database.execute(query)}

    def read(topics: Collection[str]) -> Iterator[Stored]:
        return database.execute(
            "SELECT name, timestamp, data FROM messages JOIN topics ON topics.id = topic_id "
            f"WHERE name IN ({','.join('?' * len(topics))}) ORDER BY messages.id",
            list(topics),
        )

    kinds = database.execute("SELECT name, type FROM topics")
    return _Part({name: defined.get(kind, Topic(kind, "", "")) for name, kind in kinds}, read)


_OPENERS = {"bag": _ros1, "mcap": _mcap, "db3": _sqlite}


def _decoder(name: str, topic: Topic) -> Callable[[bytes], Any]:
    """By the bag's own definition or, if it has none, by the standard one."""
    store = get_typestore(Stores.EMPTY if topic.definition else Stores.LATEST)
    if topic.encoding == "ros2idl":
        named = [text.partition("\n")[2] for text in topic.definition.split(_BEFORE_AN_IDL_FILE)[1:]]
        files = map(get_types_from_idl, named or [topic.definition])
        store.register({kind: fields for types in files for kind, fields in types.items()})
    elif topic.definition:
        store.register(get_types_from_msg(topic.definition, topic.kind))
    if topic.kind not in store.types:
        raise InputError(
            f"the bag has no definition of {topic.kind}, the type of {name}; set tags=/tf if the detector "
            "also publishes there, or record as MCAP, which stores definitions"
        )
    if topic.encoding == "ros1msg":
        return lambda data: store.deserialize_ros1(data, topic.kind)
    return lambda data: store.deserialize_cdr(
        zstd.decompress(data) if data[:4] == _ZSTD else data, topic.kind
    )
