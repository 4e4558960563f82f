"""Who is behind, and why, from the robots' statuses and the radio links.

A robot's lag is how much older its news of a typical peer is than the newest that any robot has of that peer.
So a robot that is cut off lags and the fleet that lacks only its news does not, and nobody lags just
because the measurements have stopped.

A status gives the ages of the last solve, and a robot that nobody queries solves seldom. In a healthy fleet
lags therefore spread from zero to twice their median, and only one well beyond that marks a robot as behind.
"""

from collections.abc import Collection, Sequence
from typing import Literal

import msgspec
import numpy as np

from driftmap.view.caller import Account

BEHIND_S = 30.0  # The time in which the fleet promises to settle.

State = Literal["settled", "catching_up", "behind", "stalled", "down", "paused", "starting", "silent"]


class Standing(msgspec.Struct):
    state: State
    why: str = ""
    lag_s: float = 0.0
    group: int = -1  # Its radio group, from 0 for the largest, if it runs.
    alone: bool = False  # It runs, and has no radio link.
    cut_off: bool = False  # By a fault.


class Lags:
    def __init__(self, robots: Sequence[int]) -> None:
        self._place = {robot: n for n, robot in enumerate(robots)}
        self._newest_s = np.full(len(robots), np.nan)  # When each took in the newest that any peer has of it.

    def of(self, robot: int, account: Account, now_s: float) -> float:
        """Takes a status that was given just now. News that never came counts as from the shift's start."""
        known = {self._place[peer]: age for peer, age in account.peer_ages_s.items() if peer in self._place}
        taken_s = np.full(len(self._place), np.nan)
        taken_s[list(known)] = now_s - np.fromiter(known.values(), float)
        self._newest_s = np.fmax(self._newest_s, taken_s)
        lags_s = np.delete(self._newest_s - np.nan_to_num(taken_s), self._place[robot])
        lags_s = lags_s[np.isfinite(lags_s)]
        return max(float(np.median(lags_s)) if len(lags_s) else 0.0, account.backlog_s)


def standing_of(
    account: Account | None,
    lag_s: float,
    median_lag_s: float,
    groups: Sequence[Collection[int]],
    number: int,
    *,
    cut_off: bool,
    fleet: int,
) -> Standing:
    """Of a robot whose process runs. It is in the radio group of that `number`, and the largest is first."""
    group, main = groups[number], groups[0]
    alone = len(group) == 1 < fleet
    state: State = "behind"
    if account and account.state == "stalled":
        state, why = "stalled", account.reason
    elif alone:
        why = "cut off by a fault" if cut_off else "no radio link to any robot that is up"
    elif number:
        why = f"in a radio group of {len(group)}, apart from the main one of {len(main)}"
    elif account is None:
        state, why = "silent", "its process runs, but has not answered a status call in time"
    elif account.backlog_s > BEHIND_S:
        why = "its engine is behind its own measurements"
    elif lag_s > 2 * median_lag_s + BEHIND_S:
        why = "linked, and still taking in its peers' news"
    else:
        state, why = account.state, ""
    return Standing(state, why, round(lag_s, 1), number, alone, cut_off)
