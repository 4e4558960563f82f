"""Acting on what one neighbour says about streams: its names, offers, follows and runs."""

from driftmap.exchange import varints
from driftmap.exchange.flooding import runs
from driftmap.exchange.flooding.fetch import Fetch, Unnamed
from driftmap.exchange.flooding.runs import Run
from driftmap.exchange.flooding.scans import ROUTE_LANE, Ints
from driftmap.exchange.flooding.streams import Stream
from driftmap.exchange.flooding.supply import Supply
from driftmap.exchange.shared import Shared
from driftmap.exchange.summing.offers import Offers
from driftmap.exchange.wire import Frame

MAX_UNREAD_FRAMES = 256


class Inflow:
    """A frame that has overtaken a name waits for it. Reading part of a frame twice does no harm."""

    def __init__(self, shared: Shared, fetch: Fetch, supply: Supply, offers: Offers, theirs: Ints) -> None:
        self._shared, self._fetch, self._supply, self._theirs = shared, fetch, supply, theirs
        self._offers = offers
        self._unread: list[Frame] = []

    @property
    def is_stuck(self) -> bool:
        """Whether names have failed to come for so long that the session must be closed."""
        return len(self._unread) >= MAX_UNREAD_FRAMES

    def take(self, frame: Frame, now_s: float) -> None:
        if frame.names:
            self._fetch.take_names(frame.names)
            if not self.is_stuck:
                unread, self._unread = self._unread, []
                for earlier in unread:
                    self._take_named(earlier, now_s)
        self._take_named(frame, now_s)

    def _take_named(self, frame: Frame, now_s: float) -> None:
        try:
            if frame.offers:
                self._fetch.take_offers(frame.offers, now_s, self._shared.naps.tempo.grace_s)
            if frame.follows:
                self._offers.offer_sums_of(self._supply.take_follows(frame.follows, self._fetch.sources))
            if frame.runs:
                self._take_runs(frame, now_s)
        except Unnamed:
            if not self.is_stuck:
                self._unread.append(frame)

    def _take_runs(self, frame: Frame, now_s: float) -> None:
        numbers, place, offset, fetch = varints.read(frame.runs), 0, 0, self._fetch
        while place < len(numbers):
            number, shape = divmod(numbers[place], runs.SHAPES)
            stream = fetch.stream_named(number)
            run = runs.unpack(stream.owner, shape, numbers, place + 1, frame.bodies, offset)
            place, offset = place + 1 + len(run.numbers), offset + len(run.bodies)
            self._take_run(stream, run, now_s)

    def _take_run(self, stream: Stream, run: Run, now_s: float) -> None:
        shared, number = self._shared, stream.number
        streams, had, ask_s = shared.streams, shared.streams.have[number], now_s + shared.naps.tempo.grace_s
        if self._theirs[number] < run.stop:
            self._theirs[number] = run.stop
        if shared.one_channel:
            shared.broadcaster.note_run(stream, run.stop, shared.hearers())
        asked = self._fetch.was_asked(stream, run, now_s)
        if (asked or stream.lane == ROUTE_LANE or not streams.full) and streams.take_in(stream, run):
            self._supply.note_held(number, run.stop)
            if not asked:  # More may be on its way.
                streams.ask_s[number], streams.bulky[number] = ask_s, False
            shared.spread(stream, None if asked else had, now_s)
        elif run.stop > had:
            self._fetch.note_gap(stream, run.stop, ask_s)
