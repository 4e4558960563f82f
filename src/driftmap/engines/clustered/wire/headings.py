"""The first half of a body, which every robot reads at once: the head, and what the accounts have *gained*.

Accounts follow the length of the shift. So a *heading*, which the next body is coded against, has only the
head, the absorbed sums and the recent ranges. A reader that needs no more than that stops early.
"""

import numpy as np

from driftmap.engines.clustered.wire import account_coding as accounts
from driftmap.engines.clustered.wire.account_coding import (
    COPIES,
    FIT,
    NEEDS,
    RANGES,
    TICKS,
    code_beside,
    code_ranges,
    united,
)
from driftmap.engines.clustered.wire.coder import (
    Coder,
    Context,
    begin,
    count,
    extended,
    fill,
    flag,
    number,
    opened,
    stage,
    writes,
)
from driftmap.engines.clustered.wire.parts import MOST_BYTES, brief, packed, part_of, repacked
from driftmap.model.arrays import Ints
from driftmap.system.compiling import compiled

HEAD, ABSORBED, _RECENT = range(3)
_DIM, _ROBOT, _LIFE, _LANDMARKS, _NEWEST, _HEAD_WIDTH = range(
    6
)  # The inner side's count, and the newest tick.
_HEADING_WIDTHS = _HEAD_WIDTH, 1, 3
ACCOUNT_PARTS = FIT + 1
_GAIN_WIDTHS = (3, 3, 3, 3, 3, 2) * 2
_HEAD, _NAME, _SIDE, _COUNT = (Context[name] for name in ("HEAD", "NAME", "SIDE", "COUNT"))


NO_HEADING = packed([[2, -1, 0, 0, 0], [], []])
NO_GAINS = packed([[], [], [], [], [], [0, 0]] * 2)


@brief
def code_accounts(
    mode: int, old: Ints, new: Ints, gains: Ints, data: bytes, with_gains: bool
) -> tuple[Coder, Ints, Ints]:
    """Returns the later heading, and each half's gains. To read them, give `NO_HEADING` and `NO_GAINS`."""
    parts = [part_of(old, n, _HEADING_WIDTHS[n]) for n in range(len(_HEADING_WIDTHS))]
    heading = [part_of(new, n, _HEADING_WIDTHS[n]) for n in range(len(_HEADING_WIDTHS))]
    given = [part_of(gains, n, _GAIN_WIDTHS[n]) for n in range(len(_GAIN_WIDTHS))]
    coder, out, size = (
        opened(mode, len(data) + MOST_BYTES * (len(new) + len(gains)) * (mode > 0)),
        gains[:0],
        0,
    )
    frame = 0
    while frame < len(data):
        frame = begin(coder, data, frame)
        parts[HEAD], parts[ABSORBED] = _code_head(coder, parts[HEAD], parts[ABSORBED], heading, given)
        recent = parts[_RECENT]
        newer, older = accounts.parted(recent, given[RANGES])
        gained = code_ranges(coder, recent, newer, False)
        parts[_RECENT] = accounts.recent_of(united(recent, gained, False))
        if with_gains:
            gained = united(gained, code_ranges(coder, recent[:0], older, True), False)
            more = _code_gains(coder, given, gained, parts[HEAD][0, _NEWEST])
            if size + len(more) > len(out):
                out = extended(out.reshape(len(out), 1), len(more) + size // 2).ravel()
            fill(out[size:], more)
            size += len(more)
    return coder, repacked(parts), out[:size]


@stage
def _code_head(
    coder: Coder, old: Ints, absorbed: Ints, heading: list[Ints], gains: list[Ints]
) -> tuple[Ints, Ints]:
    head, was, new, names = old.copy(), old[0], heading[HEAD][0], heading[ABSORBED]
    head[0, _NEWEST] = accounts.code_newest(coder, was[_NEWEST], gains[TICKS], gains[ACCOUNT_PARTS + TICKS])
    head[0, _LANDMARKS] += number(coder, _COUNT + 4, 1, new[_LANDMARKS] - was[_LANDMARKS])
    is_handed_on = new[_ROBOT] != was[_ROBOT] or new[_LIFE] != was[_LIFE]
    if not flag(coder, _HEAD, is_handed_on or new[_DIM] != was[_DIM] or len(names) > len(absorbed)):
        return head, absorbed
    head[0, _DIM] = 3 if flag(coder, _HEAD + 1, new[_DIM] == 3) else 2
    if flag(coder, _HEAD + 2, is_handed_on):
        head[0, _ROBOT] = number(coder, _NAME, 8, new[_ROBOT])
        head[0, _LIFE] = number(coder, _NAME + 1, 31, new[_LIFE])
    out = extended(absorbed, count(coder, _NAME + 2, 1, len(names) - len(absorbed)))
    for n in range(len(absorbed), len(out)):
        out[n, 0] = number(coder, _NAME + 3, 47, names[n, 0] if writes(coder) else 0)
    return head, out


@stage
def _code_gains(coder: Coder, given: list[Ints], inner: Ints, newest: int) -> Ints:
    """`inner` are the ranges that the inner side has gained."""
    gains = [inner[:0]] * len(given)
    for side in range(2):
        at = side * ACCOUNT_PARTS
        gains[at + FIT] = np.zeros((1, 2), np.int64)
        if flag(coder, _SIDE + 2 + side, len(given[at]) + len(given[at + NEEDS]) > 0):
            gains[at] = inner
            for n in range(1 - side, TICKS):
                gains[at + n] = code_beside(coder, n, given[at + n], inner[:0] if n == COPIES else gains[at])
            gains[at + TICKS] = accounts.code_ticks(coder, given[at + TICKS], gains[at], newest)
            gains[at + FIT] = accounts.code_fit(coder, given[at + FIT], gains[at])
    return repacked(gains)


@compiled
def joined(numbers: Ints) -> Ints:
    """Adds gains that lie end to end. The first are likely the longest, so they come last."""
    starts = [0]
    while starts[-1] < len(numbers):
        starts.append(starts[-1] + numbers[starts[-1] + len(_GAIN_WIDTHS)])
    parts = [part_of(numbers[starts[-2] :], n, _GAIN_WIDTHS[n]) for n in range(len(_GAIN_WIDTHS))]
    for each in range(len(starts) - 3, -1, -1):
        for n in range(len(parts)):
            part = part_of(numbers[starts[each] :], n, _GAIN_WIDTHS[n])
            parts[n] = (
                parts[n] + part
                if n % ACCOUNT_PARTS == FIT
                else united(part, parts[n], n % ACCOUNT_PARTS == TICKS)
            )
    return repacked(parts)
