"""The one rule that promotes a closure: floods it as measured, with both its poses pinned."""

from enum import IntEnum
from operator import le
from typing import NamedTuple

# The usual closure between tagged paths has 0.013, and 0.022 in space. See journal/closure-letters.md.
# At a blind end it has up to 0.09, and one closure in 300 is there.
_MOST_STRENGTH = 0.1
_MOST_BESIDE_RAW_PATH = 0.025  # Which hangs from there, and is a long lever for any error in the heading.
# By dimension. On new ground it is 0.001 in the plane and 0.025 in space, where a whole convoy's closures
# hold one twist of the tunnel, and so err together.
_MOST_ON_SHAPE = {2: 0.02, 3: 0.002}
_MOST_ON_PINS = 0.02  # That is the first second of a run. Its prior may be all that holds a tunnel's heading.


class Strength(NamedTuple):
    """The variance of a closure's pose given the landmarks, as a share of the closure's."""

    # The mean over all directions. Where tags hold its poses loosely, a closure has a Λ that the map needs.
    whole: float
    # The most that a pin could take away. A prior there moves the pose by what no window can tell.
    on_pins: float
    # The most that the tags' shape adds. Until the sums know it better, the closure's Λ would tell them much.
    on_shape: float = 0.0


class Reason(IntEnum):
    TRUSTED = 0
    TO_ITSELF = 1
    RAW_PATH = 2
    NO_COMMON_TAGS = 3
    TOO_STRONG = 4


def reason_to_promote(
    *,
    trusted: bool = False,
    to_itself: bool = False,
    is_summed: bool = True,
    shares_frame: bool = True,
    strength: Strength | None = None,
    beside_raw_path: bool = False,
    dim: int = 2,
) -> Reason | None:
    """Each end applies it to what it knows, as soon as it knows it."""
    if trusted:
        return Reason.TRUSTED
    if to_itself:
        return Reason.TO_ITSELF
    if not is_summed:
        return Reason.RAW_PATH
    if not shares_frame:
        return Reason.NO_COMMON_TAGS
    most = _MOST_BESIDE_RAW_PATH if beside_raw_path else _MOST_STRENGTH
    if strength and not all(map(le, strength, (most, _MOST_ON_PINS, _MOST_ON_SHAPE[dim]))):
        return Reason.TOO_STRONG
    return None
