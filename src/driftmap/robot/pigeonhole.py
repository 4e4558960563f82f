"""The letters that wait for a robot's engine.

A sender can't tell an engine that is short of time from a letter that was lost. So it repeats the letter, and
in the end goes another, dearer way, which takes more time from every engine. But the robot that has the
letter can tell. It drops the repeat, and says that it is busy.
"""

from collections import deque
from collections.abc import Iterable

from driftmap.model.messages import Letter

BUSY_CHANNEL = 3  # Its letters have no body.
MAX_WAITING_LETTERS = 10_000  # Senders repeat what gets no reply, so the oldest can go.
LATE_S = 1.0  # An engine that keeps up takes a tenth of this.


class Pigeonhole:
    def __init__(self) -> None:
        self._unread: deque[Letter] = deque()
        # When each came: those on which no step has been started, and those of the step that is under way.
        self._unstarted: dict[Letter, float] = {}
        self._unfinished: dict[Letter, float] = {}

    def put(self, letters: Iterable[Letter], now_s: float) -> list[Letter]:
        """Returns the word for those who have sent one again that is still waiting."""
        impatient: dict[tuple[int, int], None] = {}
        for letter in letters:
            if now_s >= self._unfinished.get(letter, self._unstarted.get(letter, now_s)) + LATE_S:
                impatient[letter.recipient, letter.sender] = None
                continue
            self._unread.append(letter)
            self._unstarted.setdefault(letter, now_s)
            if len(self._unread) > MAX_WAITING_LETTERS:
                self._unstarted.pop(self._unread.popleft(), None)
        return [Letter(robot, sender, b"", BUSY_CHANNEL) for robot, sender in impatient]

    def take(self) -> list[Letter]:
        """For the engine, which may read them long before it steps."""
        letters, self._unread = list(self._unread), deque()
        return letters

    def begin_step(self) -> None:
        self._unfinished, self._unstarted = self._unstarted, {}

    def end_step(self) -> None:
        self._unfinished = {}
