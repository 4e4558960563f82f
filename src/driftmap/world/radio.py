"""A scenario's `radio.*` settings, applied to the links of a recording or a data set."""

import heapq
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from driftmap.model.errors import InputError
from driftmap.model.source import LinkEvent
from driftmap.world.chance import Chance
from driftmap.world.links import interrupted, ticks
from driftmap.world.scenario import scenario_of

# A setting, and the field of a link event that it replaces.
QUALITIES = {
    "loss": "loss",
    "duplicate": "duplicate",
    "reorder": "reorder",
    "delay_s": "delay",
    "kbps": "kbps",
}


class Radio:
    """Only what is set changes: the rest stays as the input has it, not as a scenario's default would be."""

    def __init__(self, overrides: Mapping[str, object] | None = None, seed: int = 0) -> None:
        self.settings = {key: value for key, value in (overrides or {}).items() if key.startswith("radio.")}
        if "radio.range_m" in self.settings:
            raise InputError("radio.range_m is measured along a scenario's tunnels, and this input has none")
        self._radio, self._chance = scenario_of({}, self.settings).radio, Chance(seed, "links")
        given = {key.removeprefix("radio.") for key in self.settings}
        self._qualities = {QUALITIES[key]: getattr(self._radio, key) for key in given & QUALITIES.keys()}
        self.shared_channel = self._radio.shared_channel if "shared_channel" in given else None

    def applied_to(
        self, events: Iterator[LinkEvent] | None, robots: Sequence[int], end_s: float
    ) -> Iterator[LinkEvent] | None:
        """Takes and gives what `Source.links` does."""
        unsteady = self._radio.flapping or self._radio.outages
        if not (self._qualities or unsteady):
            return events
        if events is None:
            events = (LinkEvent(0.0, a, b, True) for a, b in itertools.combinations(robots, 2))
        events = (
            msgspec.structs.replace(event, **self._qualities) if event.up and not event.wired else event
            for event in events
        )
        return self._with_interruptions(events, robots, end_s) if unsteady else events

    def _with_interruptions(
        self, events: Iterable[LinkEvent], robots: Sequence[int], end_s: float
    ) -> Iterator[LinkEvent]:
        """A link is up while the input says so and it is neither flapping down nor out."""
        place = {robot: i for i, robot in enumerate(robots)}
        offered: dict[int, LinkEvent] = {}
        told: dict[int, LinkEvent] = {}  # The event that each link which is up now came from.
        looks = ((t, None) for t in itertools.chain(ticks(self._radio, end_s), [end_s]))
        timeline = heapq.merge(((event.t, event) for event in events), looks, key=lambda entry: entry[0])
        for t, entries in itertools.groupby(timeline, key=lambda entry: entry[0]):
            due: dict[int, LinkEvent] = {}
            for _, event in entries:
                if event is None:
                    due |= offered
                else:
                    a, b = sorted((place[event.a], place[event.b]))
                    offered[a * len(robots) + b] = due[a * len(robots) + b] = event
            pairs = np.fromiter(due, np.int64)
            down = interrupted(self._radio, self._chance, pairs, np.array([[t]]), end_s)[0].tolist()
            for (pair, event), is_down in zip(due.items(), down, strict=True):
                if event.up and (event.wired or not is_down):
                    if told.get(pair) != event:
                        told[pair] = event
                        yield msgspec.structs.replace(event, t=t)
                elif told.pop(pair, None):
                    yield LinkEvent(t, event.a, event.b, False)
