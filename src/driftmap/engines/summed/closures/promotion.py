"""The one rule that promotes a closure: floods it as measured, with both its poses pinned."""

from enum import IntEnum
from typing import NamedTuple

_MOST_STRENGTH, _MOST_ON_PINS = 1.0, 0.1


class Strength(NamedTuple):
    """The variance of a closure's pose given the landmarks, as a share of the closure's, at its greatest."""

    whole: float  # A closure that is more precise than its poses has precision that the map would miss.
    on_pins: float  # What a pin could take away. A prior there moves the pose by what no window can tell.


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
    if strength and not (strength.whole <= _MOST_STRENGTH and strength.on_pins <= _MOST_ON_PINS):
        return Reason.TOO_STRONG
    return None
