"""Who is behind, and why, from the robots' statuses, their lags and the radio links."""

from collections.abc import Collection, Sequence
from typing import Literal

import msgspec

from driftmap.view.caller import Account
from driftmap.view.lags import BEHIND_S

State = Literal[
    "settled", "catching_up", "behind", "stalled", "down", "paused", "starting", "silent", "unasked"
]


class Standing(msgspec.Struct):
    state: State
    why: str = ""
    lag_s: float = 0.0
    group: int = -1  # Its radio group, from 0 for the largest, if it runs.
    alone: bool = False  # It runs, and has no radio link.
    cut_off: bool = False  # By a fault.


def standing_of(
    account: Account | None,
    lag_s: float,
    lags: bool,
    groups: Sequence[Collection[int]],
    number: int,
    *,
    cut_off_by: str,
    fleet: int,
) -> Standing:
    """Of a robot whose process runs. It is in the radio group of that `number`, and the largest is first."""
    group, main = groups[number], groups[0]
    alone = len(group) == 1 and (fleet > 1 or bool(cut_off_by))
    state: State = "behind"
    if account and account.state == "stalled":
        state, why = "stalled", account.reason
    elif alone:
        why = f"cut off by {cut_off_by}" if cut_off_by else "no radio link to any robot that is up"
    elif number:
        why = f"in a radio group of {len(group)}, apart from the main one of {len(main)}"
    elif account is None:
        state, why = "silent", "its process runs, but has not answered a status call in time"
    elif account.backlog_s > BEHIND_S:
        why = "its engine is behind its own measurements"
    elif lags and account.state != "settled":
        why = "linked, and still taking in its peers' news"
    else:
        state, why = account.state, ""
    return Standing(state, why, round(lag_s, 1), number, alone, bool(cut_off_by))
