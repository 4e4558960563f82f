"""A bag's messages in the order in which they were recorded, whatever its storage.

`rosbags` gives them in the order of their times, which shuffles two stretches together if a clock steps back.
"""

import shutil
import sqlite3
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, closing, contextmanager
from operator import attrgetter
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from mcap.records import Channel, Message, Schema
from rosbags import rosbag1
from ruamel.yaml import YAML, YAMLError

from driftmap.formats.bags import mcap_file
from driftmap.formats.bags.decoding import Topic, decoder_of, zstd
from driftmap.formats.bags.files import (
    METADATA,
    is_blank,
    is_part_name,
    several_bags_error,
    storage_of,
    unlisted_parts,
    write_ahead_file,
)
from driftmap.formats.bags.settings import Note
from driftmap.model.errors import InputError

Stored = tuple[str, int, bytes]  # A message's topic, its time of logging in nanoseconds, and its bytes.


class _Part(NamedTuple):
    """One open file."""

    topics: dict[str, Topic]
    read: Callable[[Collection[str]], Iterator[Stored]]


class Bag:
    def __init__(self, path: Path, stack: ExitStack, note: Note) -> None:
        listed = _listed_parts(path, note) if (path / METADATA).is_file() else []
        self._is_listed = bool(listed)
        files = listed or (unlisted_parts(path) if path.is_dir() else [path])
        if missing := [file.name for file in files if not file.is_file()]:
            raise InputError(f"it lacks {missing[0]}, which its {METADATA} lists")
        self._parts = []
        for file in files:
            if is_blank(file):
                note(f"{file.name} is empty, as after a power cut, and is left out")
                continue
            storage, plain = storage_of(file), _unpacked(file, stack)
            self._parts.append(_OPENERS[storage](plain, stack))
            if storage == "mcap" and not mcap_file.is_finished(plain):
                note(f"{file.name} was never finished, so it is read as far as it is whole")
        if not any(part.topics for part in self._parts):
            raise InputError("it can't be read as a ROS bag: it is empty")
        self.topics = {name: topic for part in self._parts for name, topic in part.topics.items()}

    def messages(self, topics: Collection[str]) -> Iterator[tuple[str, float, Any]]:
        """Each one's topic, its time of logging and itself. Other topics need no definitions."""
        decoders = {name: decoder_of(name, self.topics[name]) for name in topics}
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
def opened(path: Path, note: Note) -> Iterator[Bag]:
    try:
        with ExitStack() as stack:
            yield Bag(path, stack, note)
    except InputError:
        raise
    except Exception as error:  # A damaged bag fails in the libraries of its storage, each in its own way.
        raise InputError(f"it can't be read as a ROS bag: {error or type(error).__name__}") from None


def _listed_parts(folder: Path, note: Note) -> list[Path]:
    """It lists none if the metadata is damaged."""
    try:
        about = YAML(typ="safe").load(folder / METADATA)["rosbag2_bagfile_information"]
        if all(map(is_part_name, names := about["relative_file_paths"])):
            return [folder / Path(name).name for name in names]
    except (YAMLError, TypeError, KeyError):
        pass
    note(f"its {METADATA} is damaged, so its parts are read in the order of their names")
    return []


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


def _mcap(file: Path, stack: ExitStack) -> _Part:
    channels = mcap_file.channels_of(file)

    def read(topics: Collection[str]) -> Iterator[Stored]:
        wanted = {channel.id: channel.topic for channel, _ in channels if channel.topic in topics}
        for record in mcap_file.records_of(file):
            if isinstance(record, Message) and record.channel_id in wanted:
                yield wanted[record.channel_id], record.log_time, record.data

    return _Part({channel.topic: _topic_of(channel, schema) for channel, schema in channels}, read)


def _topic_of(channel: Channel, schema: Schema | None) -> Topic:
    """A recorder that finds no definition gives its encoding as "unknown", or as nothing."""
    if schema is None or channel.message_encoding not in ("cdr", "ros1"):
        return Topic(f"{channel.message_encoding} messages", "", "")
    kind = schema.name.replace("/", "/msg/") if schema.name.count("/") == 1 else schema.name
    is_defined = schema.encoding in ("ros1msg", "ros2msg", "ros2idl")
    return Topic(kind, schema.encoding, schema.data.decode() if is_defined else "")


def _sqlite(file: Path, stack: ExitStack) -> _Part:
    """`rosbags` would ignore a write-ahead file, and misread a path with `#` or `%`."""
    file = file.resolve()
    mode = "mode=ro" if write_ahead_file(file).exists() else "immutable=1"
    database = stack.enter_context(closing(sqlite3.connect(f"{file.as_uri()}?{mode}", uri=True)))
    if not database.execute("PRAGMA table_info(messages)").fetchall():  # Its recorder had only begun.
        return _Part({}, lambda _: iter(()))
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
