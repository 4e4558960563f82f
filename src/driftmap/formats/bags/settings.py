"""What a user can say about bags."""

import re
import zlib
from collections.abc import Callable, Mapping
from typing import Annotated, Literal

import msgspec
import numpy as np

from driftmap.formats.pose_graph import Sigma
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError

SPACE = GROUPS[3]
TAG_WORDS = "tag|marker|fiducial|aruco"

Note = Callable[[str], None]  # Tells the user what was assumed, and which setting would change it.

_FIRST_NAMED = 10**10  # Above any detector's own numbers.


def number_of(name: str) -> int:
    """Of a tag. A name has the same one in every bag, with or without a robot's namespace before it."""
    return int(name) if name.isdecimal() else _FIRST_NAMED + zlib.crc32(name.rpartition("/")[2].encode())


def is_called(frame_or_topic: str, name: str) -> bool:
    """With any robot's prefix."""
    return f"/{frame_or_topic}".endswith(f"/{name.lstrip('/')}")


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What is left out is found in the bag."""

    odometry: str = ""
    tags: str = ""  # Topics, separated by commas, or "none".
    odom_frame: str = "odom"
    base_frame: str = ""
    tag_frames: str = rf"(?i).*(?:(?:{TAG_WORDS})(?:s|id)?(?![a-z])|\d+h\d+).*?(?<!\d)(?<!\dh)(\d+)"
    sensor_offset: str | list[float] = ""
    clock: Literal["stamp", "log"] = "stamp"
    dimension: Literal[2, 3] | None = None
    poses_per_s: Annotated[float, msgspec.Meta(gt=0, le=1000)] = 10.0
    longest_gap_s: Annotated[float, msgspec.Meta(gt=0)] | None = None
    sigma_m: Sigma | None = None
    # Of a tag's rotation, with which one tag places a vehicle. It is off unless a survey gives a direction,
    # as nothing else uses it. Set it if another robot has such surveys. See journal/tag-poses.md.
    sigma_rad: Sigma | None = None
    odometry_sigma_m: Sigma | None = None  # These two are the drift in one second.
    odometry_sigma_rad: Sigma | None = None
    surveys: str = ""  # A CSV file.

    @classmethod
    def of(cls, overrides: Mapping[str, object]) -> "Settings":
        try:
            settings = msgspec.convert(dict(overrides), cls, strict=False)
            if re.compile(settings.tag_frames).groups != 1:
                raise InputError(
                    r"tag_frames needs one group, for the tag's number or name, as in tag36h11:(\d+)"
                )
        except msgspec.ValidationError as error:
            raise InputError(f"{error}; a bag's settings are {', '.join(cls.__struct_fields__)}") from None
        except re.error as error:
            raise InputError(f"tag_frames is no regular expression: {error}") from None
        return settings

    def tag_topics(self) -> list[str]:
        return [name.strip() for name in self.tags.split(",") if name.strip() not in ("", "none")]

    def drift(self) -> Floats:
        """The odometry's six sigmas after one second, with NaN for those that are not given."""
        return np.repeat(np.array([self.odometry_sigma_m, self.odometry_sigma_rad], dtype=float), 3)

    def offset(self) -> Floats | None:
        """The sensor's pose in the base frame, if it is given."""
        if not (given := self.sensor_offset):
            return None
        try:
            pose = np.array(given.strip("[]").split(",") if isinstance(given, str) else given, dtype=float)
        except ValueError:
            pose = np.empty(0)
        if len(pose) != 7 or not np.isfinite(pose).all() or abs(np.linalg.norm(pose[3:]) - 1) > 0.01:
            raise InputError(f"sensor_offset is x,y,z,qx,qy,qz,qw with a unit quaternion, not {given}")
        return SPACE.normalised(pose)
