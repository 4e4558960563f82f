"""A relay: a fixed radio that passes on what it hears, measures nothing, and solves only when it must."""

import math
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from driftmap.model.answers import Status
from driftmap.model.measurements import Measurement
from driftmap.robot.errors import Refusal
from driftmap.robot.front import STEP_GAP_S, Front
from driftmap.robot.handover import Inbox


class RelayFront(Front):
    """A status or a pulse is a question too, since only a solve can show that a belief has settled."""

    _is_asked = False

    def status(self, now_s: float, wall_s: float) -> Status:
        self._note_question()
        return super().status(now_s, wall_s)

    def says_settled(self) -> bool:
        self._note_question()
        return super().says_settled()

    def _note_question(self) -> None:
        self._is_asked |= self._progress.state == "catching_up" or self._has_news

    @property
    def handover_s(self) -> float:
        return min(super().handover_s, self._last_step_s + STEP_GAP_S if self._is_asked else math.inf)

    def take_inbox(self, now_s: float) -> Inbox:
        is_asked, self._is_asked = self._is_asked, False
        return replace(super().take_inbox(now_s), is_asked=is_asked)

    def _new_among(
        self, measurements: Sequence[Measurement], texts: list[msgspec.Raw]
    ) -> tuple[Sequence[Measurement], list[msgspec.Raw]]:
        new = super()._new_among(measurements, texts)
        if new[0]:
            raise Refusal(409, "this robot is a relay, which measures nothing", self.acknowledged)
        return new
