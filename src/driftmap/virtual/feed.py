"""The client that offers one robot its measurements."""

from collections import deque
from itertools import islice, takewhile

from driftmap.model.measurements import Measurement
from driftmap.model.source import Source

MAX_BATCH = 5000


class Feed:
    """Offers each measurement from when it falls due until it is acknowledged."""

    def __init__(self, source: Source, robot: int) -> None:
        self._source, self._robot = source, robot
        self.acknowledged = -1
        self.rewind(-1)

    def rewind(self, acknowledged: int, *, go_on: bool = True) -> None:
        """Forgets later acknowledgements, as after a lost disk. Unless `go_on`, the feed ends there."""
        self.acknowledged = acknowledged
        self._stream = iter(self._source.measurements(self._robot, acknowledged + 1) if go_on else ())
        self._ahead: deque[Measurement] = deque(islice(self._stream, 1))
        self._offered: list[Measurement] = []

    @property
    def done(self) -> bool:
        return not self._ahead

    def due(self, now_s: float) -> list[Measurement]:
        """A batch that got no acknowledgement comes again just as it was, like a client's retry."""
        if self._offered:
            return self._offered
        ahead = self._ahead
        while ahead and ahead[-1].t <= now_s and len(ahead) <= MAX_BATCH:
            if (measurement := next(self._stream, None)) is None:
                break
            ahead.append(measurement)
        self._offered = list(islice(takewhile(lambda measurement: measurement.t <= now_s, ahead), MAX_BATCH))
        return self._offered

    def acknowledge(self, seq: int) -> None:
        self._offered = []
        while self._ahead and self._ahead[0].seq <= seq:
            self.acknowledged = self._ahead.popleft().seq
