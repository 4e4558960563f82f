"""The definitions of message types, which ROS 2 does not send with a topic."""

import os
from pathlib import Path
from typing import Any

from cyclonedds.idl import make_idl_struct, types
from rosbags.interfaces import Nodetype
from rosbags.typesys import Stores, get_types_from_msg, get_typestore
from rosbags.typesys.store import Typestore

from driftmap.formats.text import reading
from driftmap.model.errors import InputError

TRANSFORMS, POSE = "tf2_msgs/msg/TFMessage", "geometry_msgs/msg/PoseWithCovarianceStamped"


def store_with(*kinds: str) -> Typestore:
    """The standard types and those, which may be of packages that the sourced workspaces have installed."""
    store, wanted = get_typestore(Stores.LATEST), list(kinds)
    while wanted:
        if (kind := wanted.pop()) in store.types:
            continue
        prefixes = filter(None, os.environ.get("AMENT_PREFIX_PATH", "").split(os.pathsep))
        files = (Path(prefix, "share", f"{kind}.msg") for prefix in prefixes)
        if (file := next(filter(Path.is_file, files), None)) is None:
            raise InputError(
                f"no package on AMENT_PREFIX_PATH defines {kind}; source the detector's workspace first, or "
                "set tags=/tf if it also publishes there"
            )
        with reading(file) as text:
            store.register(defined := get_types_from_msg(text.read(), kind))
        wanted += _named_in(defined[kind][1])
    return store


def dds_type(kind: str) -> Any:
    """A new class that describes that type to DDS."""
    store, made, idl = store_with(kind), dict[str, Any](), dict[str, Any](vars(types), string=str, bool=bool)

    def described(node: Nodetype, about: Any) -> Any:
        if node == Nodetype.BASE:
            return idl[about[0]]
        if node == Nodetype.ARRAY:
            return idl["array"][described(*about[0]), about[1]]
        if node == Nodetype.SEQUENCE:
            return idl["sequence"][described(*about[0])]
        if about not in made:
            package, _, name = about.split("/")
            fields = {field: described(*shape) for field, shape in store.fielddefs[about][1]}
            made[about] = make_idl_struct(name, f"{package}::msg::dds_::{name}_", fields)
        return made[about]

    return described(Nodetype.NAME, kind)


def _named_in(fields: object) -> list[str]:
    if isinstance(fields, str):
        return [fields] * ("/msg/" in fields)
    return [name for part in fields for name in _named_in(part)] if isinstance(fields, tuple | list) else []
