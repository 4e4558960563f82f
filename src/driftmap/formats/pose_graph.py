"""What every data set's reader returns: measurements under the file's own keys, not yet given to robots."""

import math
import string
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from driftmap.formats.text import Notes
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

INDEX_BITS = 56  # A GTSAM symbol is a letter in the top byte of 64 bits, over an index.
LABELLED_INDEX_BITS = 48  # A labelled symbol has a second byte for its robot.
QUATERNION_SLACK = 0.05  # Rounding stays well inside this; a shifted column or Euler angles rarely do.

Kind = Literal["between", "prior", "position_prior", "position", "range_bearing", "peer_sighting", "survey"]
Matrices = Literal["information", "root_information", "covariance", "toro"]
Sigma = Annotated[float, msgspec.Meta(ge=1e-9, le=1e9)]

LoneEdges = Literal["odometry", "closure", "forward"] | None


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a user can tell a reader where the file is ambiguous."""

    matrices: Matrices | None = None
    rotation_noise: Literal["vector", "quaternion"] | None = None
    sigma_m: Sigma | None = None  # These two stand in for matrices that are missing.
    sigma_rad: Sigma | None = None
    lone_edges: LoneEdges = None  # What the only edge between two paths is.
    # Unset, all are trusted but the contradicted. "judged" also finds subtler wrong ids, but moves the map
    # off the file's own optimum. Set it when a note suspects some. See journal/trust-in-files.md.
    sightings: Literal["trusted", "judged"] | None = None
    skip_tags: str = ""  # Separated by commas.

    @classmethod
    def of(cls, overrides: Mapping[str, object]) -> "Options":
        try:
            return msgspec.convert(dict(overrides), cls, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(
                f"{error}; a data set's settings are {', '.join(cls.__struct_fields__)}"
            ) from None

    def only(self, *usable: str, path: Path) -> "Options":
        """Refuses a setting that this format would ignore."""
        for name, default in msgspec.structs.asdict(Options()).items():
            if name not in usable and getattr(self, name) != default:
                raise InputError(f"{name} is a setting for g2o, iSAM and TORO text, not for {path}")
        return self

    def skips(self, tag: str) -> bool:
        return tag.upper() in self.skip_tags.upper().replace(",", " ").split()


class Edge(msgspec.Struct, gc=False):
    """One measurement. `first` is a pose, or a survey's landmark; `second` is a pose or a landmark."""

    kind: Kind
    first: int
    second: int
    value: list[float]
    matrix: Floats  # As the file states it, but ordered translation, then rotation.
    file: str
    place: str  # Such as "line 12".
    t: float | None = None
    trusted: bool | None = None  # None where the file doesn't say.
    false: bool = False
    was_singular: bool = False  # Its matrix, which has been given a little weight where it had none.

    @property
    def where(self) -> str:
        return f"{self.file}, {self.place}"

    @property
    def poses(self) -> tuple[int, ...]:
        if self.kind in ("between", "peer_sighting"):
            return self.first, self.second
        return () if self.kind == "survey" else (self.first,)

    @property
    def landmark(self) -> int | None:
        if self.kind in ("position", "range_bearing"):
            return self.second
        return self.first if self.kind == "survey" else None


@dataclass
class PoseGraph:
    """Poses and landmarks have separate keys, which may overlap."""

    edges: list[Edge] = field(default_factory=list)
    matrices: Literal["information", "root_information", "covariance"] = "information"
    # The file's vertices. They anchor the frame, and are never given to robots as a first guess.
    poses: dict[int, list[float]] = field(default_factory=dict)
    landmarks: dict[int, list[float]] = field(default_factory=dict)
    declared_in: dict[int, str] = field(default_factory=dict)  # By pose, the first file with its vertex.
    unusable: dict[int, str] = field(default_factory=dict)  # By pose, what is wrong with its vertex.
    true_poses: dict[int, list[float]] = field(default_factory=dict)
    true_landmarks: dict[int, list[float]] = field(default_factory=dict)
    start_s: float = 0.0  # What the file's clock says at time 0.
    numbers_robots: bool = False  # Whether the keys come from `robot_key`.
    lone_edges: LoneEdges = None  # See `Options`.
    sightings: Literal["trusted", "judged"] | None = "trusted"  # So, those that the reader marks.
    notes: Notes = field(default_factory=Notes)


def robot_key(robot: int, pose: int) -> int:
    """A key for formats that number their robots: robot 0 is the letter a, and so on."""
    return (ord("a") + robot) << INDEX_BITS | pose


def letter_of(key: int) -> str | None:
    top = key >> INDEX_BITS
    return chr(top) if 0 < top < 128 and chr(top) in string.ascii_letters else None


def index_of(key: int) -> int:
    return key & (2**INDEX_BITS - 1)


def unit_pose(value: list[float], where: str) -> list[float]:
    """The value with its quaternion, if it has one, at unit length."""
    if len(value) != 7:
        return value
    length = math.hypot(*value[3:])
    if not abs(length - 1) <= QUATERNION_SLACK:
        raise InputError(f"{where}: the quaternion has length {length:.3g}, so it is not a rotation")
    return value[:3] + [entry / length for entry in value[3:]]
