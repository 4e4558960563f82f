"""The one rule that promotes a closure: floods it as measured, with both its poses pinned."""

from enum import IntEnum

_MOST_STRENGTH = 1.0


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
    strength: float = 0.0,
) -> Reason | None:
    """Each end applies it to what it knows, as soon as it knows it.

    `strength` is the variance of a pose given the landmarks, as a share of the closure's, at its greatest. A
    closure that is more precise than the poses that it joins has precision that the map would miss.
    """
    if trusted:
        return Reason.TRUSTED
    if to_itself:
        return Reason.TO_ITSELF
    if not is_summed:
        return Reason.RAW_PATH
    if not shares_frame:
        return Reason.NO_COMMON_TAGS
    return None if strength <= _MOST_STRENGTH else Reason.TOO_STRONG
