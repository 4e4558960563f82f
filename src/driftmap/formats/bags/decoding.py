"""From a message's bytes to its fields, for a bag and for a live topic."""

import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from rosbags.typesys import Stores, get_types_from_idl, get_types_from_msg, get_typestore
from rosbags.typesys.store import Typestore

from driftmap.model.errors import InputError

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_ZSTD = b"\x28\xb5\x2f\xfd"  # How a compressed message begins. A plain one begins with a zero.
_BEFORE_AN_IDL_FILE = "=" * 80 + "\nIDL: "
_MOST_PADDING = 7

Decoder = Callable[[bytes], Any]


class Topic(NamedTuple):
    kind: str
    encoding: str  # Of the definition.
    definition: str


def decoder_of(name: str, topic: Topic) -> Decoder:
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
    decode = cdr_decoder(store, topic.kind)
    return lambda data: decode(zstd.decompress(data) if data[:4] == _ZSTD else data)


def cdr_decoder(store: Typestore, kind: str) -> Decoder:
    """A writer may pad a message to a multiple of eight bytes, where `rosbags` allows four."""
    definition = store.get_msgdef(kind)
    by_header = {b"\0\0": definition.deserialize_cdr_be, b"\0\1": definition.deserialize_cdr_le}

    def decode(data: bytes) -> Any:
        if (read := by_header.get(data[:2])) is None:
            raise ValueError(f"a message of {kind} is not in plain CDR")
        message, end = read(data[4:], 0, definition.cls, store)
        if len(data) - 4 - end > _MOST_PADDING:
            raise ValueError(f"a message is longer than the definition of {kind} says")
        return message

    return decode
