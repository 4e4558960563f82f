"""Moves what the topics say into the window and the spool, a few times a second."""

import struct
import time
import zlib
from collections.abc import Sequence

import msgspec

from driftmap.bridge.definitions import store_with
from driftmap.bridge.graph import Graph
from driftmap.bridge.spool import MOST_UNSENT, Hearing, Spool, Stored
from driftmap.bridge.window import Window
from driftmap.formats.bags.decoding import Decoder, cdr_decoder
from driftmap.formats.bags.messages import is_static
from driftmap.formats.bags.settings import Note, Settings
from driftmap.formats.bags.surveys import Surveyed
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement

PAUSE_S = 2.0  # After so long with no message, the last poses wait no longer.
MOST_MESSAGES, _MOST_STATIC = 50_000, 1_000  # That it keeps.
_NO_TAGS_S = 30.0


class Listener:
    def __init__(
        self, graph: Graph, spool: Spool, window: Window, hearing: Hearing, settings: Settings, note: Note
    ) -> None:
        self._graph, self._spool, self._window, self._hearing = graph, spool, window, hearing
        self._settings, self._note = settings, note
        self._decoders: dict[str, Decoder] = {}  # Of the topics that the window wants.
        self._chosen_among: dict[str, str] | None = None
        self._static: dict[tuple[str, bytes], Stored] = {}  # A publisher gives these again to a newcomer.
        # So does any that keeps its history, which must not count twice.
        self._heard_before_ns, self._last_old_order = dict(hearing.last_sent_ns), hearing.last_order
        self._began_s, self._heard_s = time.monotonic(), 0.0
        self._is_flushed, self._surveys = True, hearing.surveys
        self.trouble = ""  # Why it measures nothing.
        self.is_refusing = False  # Whether that is more than a silence.

    def give_surveys(self, surveys: Sequence[Surveyed]) -> None:
        """Unless an earlier run has measured just those."""
        self._surveys = zlib.crc32(msgspec.json.encode(surveys))
        self._window.surveys = surveys if self._surveys != self._hearing.surveys else ()

    def turn(self) -> bool:
        """Returns whether it has made measurements."""
        new, window, made = self._heard(), self._window, list[Measurement]()
        is_paused = not self._is_flushed and time.monotonic() > self._heard_s + PAUSE_S
        try:
            self.is_refusing = False
            self._give(new)
            if new or is_paused or (self.trouble and self._heard_s):
                made, self._is_flushed, self.trouble = self._advance(is_paused), is_paused, ""
            elif not self._heard_s:
                self.trouble = (
                    f"no message has come on {', '.join(self._decoders) or 'any topic that it reads'}"
                )
        except InputError as error:
            self.trouble, self.is_refusing, window.start = str(error), True, None
        if new or made:
            kept = [each for each in new if not is_static(each[1])]
            self._hearing.surveys = self._hearing.surveys if window.surveys else self._surveys
            self._spool.add(kept, window.first_order, made, self._hearing, window.progress)
        return bool(made)

    def _heard(self) -> list[Stored]:
        hearing, new = self._hearing, []
        for topic, sent_ns, data in self._graph.take():
            is_replay = self._graph.is_latched(topic) and sent_ns <= self._heard_before_ns.get(topic, -1)
            if is_static(topic) or not is_replay:
                hearing.last_order += 1
                hearing.last_sent_ns[topic] = sent_ns
                new.append((hearing.last_order, topic, sent_ns, data))
                self._heard_before_ns.pop(topic, None)
            if is_static(topic):
                self._static.pop((topic, data), None)
                self._static[topic, data] = new[-1]
            elif not is_replay:
                self._heard_s, self._is_flushed = time.monotonic(), False
        while len(self._static) > _MOST_STATIC:
            del self._static[next(iter(self._static))]
        return new

    def _give(self, new: list[Stored]) -> None:
        """When there are new topics, the window chooses among them afresh, and is given all again."""
        kinds, window = self._hearing.kinds, self._window
        kinds.update(self._graph.kinds)
        window.forget_before(self._hearing.last_order - MOST_MESSAGES)
        if kinds != self._chosen_among:
            wanted = window.choose_topics(kinds)
            store = store_with(*(kinds[topic] for topic in wanted))
            self._decoders = {topic: cdr_decoder(store, kinds[topic]) for topic in wanted}
            self._chosen_among = dict(kinds)
            new = sorted({*self._static.values(), *self._spool.messages(), *new})
        for order, topic, sent_ns, data in new:
            if topic in self._decoders:
                try:
                    message = self._decoders[topic](data)
                except (ValueError, struct.error) as error:
                    self._note(f"a message on {topic} can't be read, and is left out: {error}")
                else:
                    window.take(topic, order, sent_ns / 1e9, message)

    def _advance(self, is_paused: bool) -> list[Measurement]:
        window, progress = self._window, self._window.progress
        if self._spool.count_unsent() >= MOST_UNSENT:
            raise InputError(f"{MOST_UNSENT:,} measurements wait for the robot, so newer ones are left out")
        topic = window.contents.odometry_topic or "/tf"
        publishers = self._graph.publishers.get(topic, [])
        if progress.order > self._last_old_order:
            progress.publishers = publishers or progress.publishers
        elif progress.publishers and set(progress.publishers) <= set(publishers):
            window.note_absence(self._last_old_order)
        made = window.advance(is_paused)
        is_blind = not window.has_seen_tags and self._settings.tags != "none"
        if is_blind and time.monotonic() > self._began_s + _NO_TAGS_S:
            frames = ", ".join(sorted({stream.child for stream in window.contents.transforms})) or "none"
            topics = ", ".join(self._hearing.kinds)
            self._note(
                f"no tag was seen yet. If some are in view, set tags to one of {topics}, "
                f"or tag_frames to a pattern for {frames}"
            )
        return made
