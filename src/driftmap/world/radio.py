"""A scenario's `radio.*`, `partitions` and `duration_s`, applied to a recording, a data set or bags."""

import heapq
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np

from driftmap.model.errors import InputError
from driftmap.model.source import LinkEvent
from driftmap.world.chance import Chance
from driftmap.world.links import Cut, interrupted, severed, ticks
from driftmap.world.scenario import CONTROL_ROOM, scenario_of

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
        self.settings = {
            key: value
            for key, value in (overrides or {}).items()
            if key.startswith("radio.") or key in ("partitions", "duration_s")
        }
        if "radio.range_m" in self.settings:
            raise InputError("radio.range_m is measured along a scenario's tunnels, and this input has none")
        scenario = scenario_of({}, {key: x for key, x in self.settings.items() if key != "partitions"})
        self._radio, self._chance = scenario.radio, Chance(seed, "links")
        self._duration_s = scenario.duration_s if "duration_s" in self.settings else None
        given = {key.removeprefix("radio.") for key in self.settings}
        self._qualities = {QUALITIES[key]: getattr(self._radio, key) for key in given & QUALITIES.keys()}
        self.shared_channel = self._radio.shared_channel if "shared_channel" in given else None

    def stretch(self, own_s: float) -> float:
        """The factor on the times of an input that lasts so long."""
        if self._duration_s and not own_s > 0:
            raise InputError("duration_s: all of this input is at one moment, so it can't be stretched")
        return self._duration_s / own_s if self._duration_s else 1.0

    def applied_to(
        self, events: Iterator[LinkEvent] | None, robots: Sequence[int], end_s: float
    ) -> Iterator[LinkEvent] | None:
        """Takes and gives what `Source.links` does."""
        cuts = self.cuts(robots, end_s)
        unsteady = self._radio.flapping or self._radio.outages or cuts
        if not (self._qualities or unsteady):
            return events
        if events is None:
            events = (LinkEvent(0.0, a, b, True) for a, b in itertools.combinations(robots, 2))
        events = (
            msgspec.structs.replace(event, **self._qualities) if event.up and not event.wired else event
            for event in events
        )
        return self._with_interruptions(events, robots, end_s, cuts) if unsteady else events

    def cuts(self, robots: Sequence[int], end_s: float) -> list[Cut]:
        """With no tunnels to go by, a fragment is a run of robots in the order of their ids."""
        shift = {"robots": CONTROL_ROOM, "duration_s": min(max(end_s, 1e-9), 1e6)}
        scenario = scenario_of(shift, {"partitions": self.settings.get("partitions", ())})
        for key, robot in scenario.named_robots():
            if robot not in robots:
                raise InputError(f"{key}: the input has no robot {robot}")
        ranks = np.argsort(np.argsort(robots))
        return [
            (
                scenario.time_of(cut.from_s),
                scenario.time_of(cut.until_s),
                np.isin(robots, cut.robots) * 1 if cut.robots else ranks * cut.fragments // len(robots),
            )
            for cut in scenario.partitions
        ]

    def _with_interruptions(
        self, events: Iterable[LinkEvent], robots: Sequence[int], end_s: float, cuts: list[Cut]
    ) -> Iterator[LinkEvent]:
        """A link is up while the input says so and it is neither flapping down, out nor cut."""
        place = {robot: i for i, robot in enumerate(robots)}
        offered: dict[int, LinkEvent] = {}
        told: dict[int, LinkEvent] = {}  # The event that each link which is up now came from.
        edges = sorted(t for cut in cuts for t in cut[:2] if t < end_s)
        looks = ((t, None) for t in heapq.merge(ticks(self._radio, end_s), edges, [end_s]))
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
            parted = severed(cuts, *np.divmod(pairs, len(robots)), np.array([[t]]))[0].tolist()
            for (pair, event), is_down, is_cut in zip(due.items(), down, parted, strict=True):
                if event.up and not is_cut and (event.wired or not is_down):
                    if told.get(pair) != event:
                        told[pair] = event
                        yield msgspec.structs.replace(event, t=t)
                elif told.pop(pair, None):
                    yield LinkEvent(t, event.a, event.b, False)
