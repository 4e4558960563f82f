"""A recording: a folder of JSON lines that holds a whole shift."""

import gzip
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from copy import copy
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
import numpy as np

from driftmap.formats.text import (
    Item,
    Notes,
    decoded_json,
    error_at,
    files_in,
    json_error,
    new_folder,
    numbered_lines,
    plain_name,
)
from driftmap.formats.timeline import CLOCK_JUMP_S, LONGEST_WAIT_S, Timeline
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats
from driftmap.model.datum import MOST_MARKS, Datum
from driftmap.model.errors import InputError
from driftmap.model.measurements import (
    MAX_DEPTH,
    MAX_MEASUREMENT_BYTES,
    Id,
    Measurement,
    decode_as_written,
    decode_object,
    encodable,
    excess_of,
)
from driftmap.model.source import FaultEvent, LinkEvent, Source, Truth, as_written, stations_of, truth_about
from driftmap.world import Radio
from driftmap.world.grid import Grid

LINES_PER_WRITE = 4096
FILES = {"links.jsonl", "faults.jsonl", "truth.json", "radio.json", "about.json"}
Event = TypeVar("Event", LinkEvent, FaultEvent)
Timed = TypeVar("Timed", bound=Measurement | LinkEvent | FaultEvent)

_BULKY = (
    f"its extra fields are left out, since a robot takes at most {MAX_MEASUREMENT_BYTES} bytes"
    f" a measurement, nested {MAX_DEPTH} deep"
)
_MEASUREMENTS: msgspec.json.Decoder[Measurement] = msgspec.json.Decoder(Measurement)


def _decoded(path: Path, decoder: msgspec.json.Decoder[Item], skip: int = 0) -> Iterator[tuple[int, Item]]:
    return _lines_as(path, partial(decode_object, decoder), skip)


def _lines_as(path: Path, decode: Callable[[str], Item], skip: int) -> Iterator[tuple[int, Item]]:
    for number, line in islice(numbered_lines(path), skip, None):
        try:
            yield number, decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            if line.lstrip().startswith("["):
                raise error_at(path, number, "this is a JSON array; write one object on each line") from None
            raise json_error(path, error, line, number) from None


def _with_bulk(line: str) -> tuple[Measurement, bool]:
    """And whether it has more extra fields than a robot takes. Spaces don't count, as they are not posted."""
    is_bulky = excess_of(line.encode()) and excess_of(msgspec.json.encode(encodable(decode_as_written(line))))
    return decode_object(_MEASUREMENTS, line), bool(is_bulky)


class _Channel(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """`radio.json`: what no link event can say."""

    shared_channel: bool = False
    stations: list[Id] = []


class About(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """`about.json`: when and where a shift was."""

    start_s: float = 0.0  # What the original clock said at `t` = 0.
    grid: Grid | None = None
    tunnels: list[list[list[float]]] = []  # Centre lines, in metres.
    origin_robot: Id | None = None  # Its prior is no evidence, and only chooses a frame.
    drawing_origin: Annotated[tuple[float, ...], msgspec.Meta(max_length=3)] = ()  # Added to the drawing.
    leads_s: dict[int, float] = {}  # By robot: how much more than `start_s` its own clock said.
    landmark_keys: dict[int, int] = {}  # By id: what a data set called the landmark.

    def marks(self) -> tuple[tuple[float, ...], ...]:
        """Where some of the tunnels end."""
        ends = [tuple(line[end]) for line in self.tunnels if line for end in (0, -1)]
        return tuple(ends[:: len(ends) // MOST_MARKS + 1])


def about(source: Source | None) -> About:
    tunnels = [line.tolist() for line in getattr(source, "centre_lines", list)()]
    grid, origin_robot = getattr(source, "grid", None), getattr(source, "origin_robot", None)
    start_s, drawing_origin = getattr(source, "start_s", 0.0), getattr(source, "drawing_origin", ())
    keys = getattr(source, "landmark_keys", {})
    return About(start_s, grid, tunnels, origin_robot, drawing_origin, getattr(source, "leads_s", {}), keys)


def datum_of(source: Source) -> Datum:
    if not (getattr(source, "grid", None) or getattr(source, "drawing_origin", ())):
        return Datum()
    known = about(source)
    origin = known.grid.origin if known.grid else known.drawing_origin
    return Datum(msgspec.to_builtins(known.grid), origin, known.marks())


class Recording:
    """Opening reads every file through once, so that a mistake is found before a fleet starts.

    Only the shape and the order of measurements are checked here. Robots judge the rest, as for a client.
    """

    def __init__(self, folder: Path, radio: Radio | None = None, robots: int | None = None) -> None:
        self.name, self._notes = folder.resolve().name, Notes()
        self._streams = _streams_in(folder / "robots")
        self.robots: Sequence[int] = sorted(self._streams)
        self._files = {plain_name(path).name: path for path in files_in(folder, ".jsonl", ".json")}
        used = {*self._streams.values(), *(self._files[name] for name in self._files.keys() & FILES)}
        for path in sorted({*folder.glob("[!.]*.[jJ][sS][oO][nN]*"), *folder.glob("robots/[!.]*")} - used):
            self._notes.add(str(path), "the file is no part of a recording, and is ignored")
        self._radio = radio or Radio()
        saved = (
            decoded_json(self._files["radio.json"], _Channel) if "radio.json" in self._files else _Channel()
        )
        shared = self._radio.shared_channel
        self.shared_channel = saved.shared_channel if shared is None else shared
        self.stations = list(dict.fromkeys(saved.stations))
        for station in set(self.stations) - self._streams.keys():
            raise InputError(f"{self._files['radio.json']}: station {station} needs an empty file in robots/")
        if robots not in (None, len(self.robots)):
            self._notes.add(self.name, f"it has {len(self.robots)} robots of its own, so --robots is unused")
        self._about = (
            decoded_json(self._files["about.json"], About) if "about.json" in self._files else About()
        )
        self._delay_s, self._stretch, self.has_keyframes = 0.0, 1.0, False
        self._skipped_s, self._last_measurement_s = self._check_streams()
        self.start_s, self.grid = self._about.start_s + self._skipped_s, self._about.grid
        self.drawing_origin, self.leads_s = self._about.drawing_origin, self._about.leads_s
        self.origin_robot, self.landmark_keys = self._about.origin_robot, self._about.landmark_keys
        faults = sorted(self._read_faults(), key=lambda event: event.t)
        last_link_s, self._links_in_order = self._check_links()
        last_measurement_s = self._last_measurement_s - self._skipped_s
        own_s = max(0.0, last_link_s, last_measurement_s, *(self._in_shift_time(x).t for x in faults))
        self._stretch = self._radio.stretch(own_s)
        self._faults = list(map(self._in_shift_time, faults))
        self.duration_s = own_s if self._stretch == 1 else round(own_s * self._stretch, 6)
        self._check_truth()
        self.notes = self._notes.lines()

    def delayed(self, by_s: float) -> "Recording":
        """With that much added to every time in the shift, and the same times on its own clock."""
        later = copy(self)
        later._delay_s, later.start_s = self._delay_s + by_s, self.start_s - by_s
        later.duration_s = max(self.duration_s + by_s, 0.0)
        later._faults = [msgspec.structs.replace(event, t=event.t + by_s) for event in self._faults]
        return later

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        items = (item for _, item in _decoded(self._streams[robot], _MEASUREMENTS, skip=first_seq))
        return map(self._in_shift_time, items)

    def as_written(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        lines = _lines_as(self._streams[robot], decode_as_written, first_seq)
        return (self._in_shift_time(item) for _, item in lines)

    def centre_lines(self) -> list[Floats]:
        return [np.array(line) for line in self._about.tunnels]

    def links(self) -> Iterator[LinkEvent] | None:
        return self._radio.applied_to(self._recorded_links(), self.robots, self.duration_s)

    def _recorded_links(self) -> Iterator[LinkEvent] | None:
        if "links.jsonl" not in self._files:
            return None
        lines = _decoded(self._files["links.jsonl"], msgspec.json.Decoder(LinkEvent))
        events = (event for _, event in lines)
        ordered = events if self._links_in_order else sorted(events, key=lambda event: event.t)
        return map(self._in_shift_time, ordered)

    def faults(self) -> Sequence[FaultEvent]:
        return self._faults

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        path = self._files.get("truth.json")
        return None if path is None else truth_about(decoded_json(path, Truth), robots)

    def _events(self, path: Path, shape: type[Event]) -> Iterator[tuple[int, Event]]:
        """A misspelt optional field would quietly take its default, so unknown ones are reported."""
        fields = _decoded(path, msgspec.json.Decoder(dict[str, msgspec.Raw]))
        for (number, event), (_, given) in zip(
            _decoded(path, msgspec.json.Decoder(shape)), fields, strict=True
        ):
            if unknown := given.keys() - shape.__struct_fields__:
                self._notes.add(
                    f"{path}, line {number}", f"the field {min(unknown)!r} is unknown, and is ignored"
                )
            is_early = 0 < event.t < self._skipped_s - CLOCK_JUMP_S
            if is_early or event.t > self._last_measurement_s + CLOCK_JUMP_S:
                cause = f"t is {event.t:.12g}, and the measurements end at {self._last_measurement_s:.12g}"
                raise error_at(path, number, f"{cause}; give all times on one clock")
            yield number, event

    def _in_shift_time(self, item: Timed) -> Timed:
        if not (self._skipped_s or self._delay_s) and self._stretch == 1:
            return item
        t = max(item.t - self._skipped_s, 0.0) * self._stretch + self._delay_s
        return msgspec.structs.replace(item, t=round(t, 6))

    def _check_streams(self) -> tuple[float, float]:
        """How much time before the first measurement is skipped, and the time of the last one."""
        timelines = [self._check_stream(robot) for robot in self.robots]
        timelines = sorted((each for each in timelines if each.first_line), key=lambda each: each.first_s)
        if not timelines:
            return 0.0, 0.0
        first_s, last_s = timelines[0].first_s, timelines[0].last_s
        for each in timelines:
            if each.first_s > last_s + CLOCK_JUMP_S:
                cause = f"t is {each.first_s:.12g}, and {timelines[0].path.name} starts at {first_s:.12g}"
                raise error_at(each.path, each.first_line, f"{cause}; give all times on one clock")
            last_s = max(last_s, each.last_s)
        if abs(first_s) <= LONGEST_WAIT_S:
            return 0.0, last_s
        self._notes.add(self.name, f"the replay starts at the first measurement, at t = {first_s:.12g}")
        return first_s, last_s

    def _check_stream(self, robot: int) -> Timeline:
        path = self._streams[robot]
        timeline = Timeline(path, robot, self._notes)
        for seq, (number, (measurement, is_bulky)) in enumerate(_lines_as(path, _with_bulk, 0)):
            if is_bulky:
                self._notes.add(f"{path}, line {number}", _BULKY)
            if measurement.seq != seq:
                raise error_at(path, number, f"seq is {measurement.seq} where {seq} comes next")
            timeline.add(number, measurement)
        timeline.finish()
        self.has_keyframes |= timeline.has_keyframes
        if timeline.first_line and robot in self.stations:
            raise InputError(f"{path}: radio.json makes this robot a station, and those measure nothing")
        if not timeline.first_line and robot not in self.stations:
            self._notes.add(str(path), "the robot has no measurements")
        return timeline

    def _check_truth(self) -> None:
        truth = self.truth() or Truth()
        points = set(map(len, truth.landmarks.values()))
        poses = {len(pose) for path in truth.poses.values() for pose in path.values()}
        if not any(points <= {group.dim} and poses <= {group.size} for group in GROUPS.values()):
            path = self._files["truth.json"]
            raise InputError(f"{path}: landmarks and poses need 2 and 3 numbers each, or else 3 and 7")

    def _read_faults(self) -> Iterator[FaultEvent]:
        if path := self._files.get("faults.jsonl"):
            for number, event in self._events(path, FaultEvent):
                if event.robot not in self._streams:
                    raise error_at(path, number, f"robot {event.robot} has no file in robots/")
                yield event

    def _check_links(self) -> tuple[float, bool]:
        """The time of the last event, and whether they are in time order."""
        last_s, in_order = -math.inf, True
        if path := self._files.get("links.jsonl"):
            for number, event in self._events(path, LinkEvent):
                if cause := self._flaw_in(event):
                    raise error_at(path, number, cause)
                last_s, in_order = max(last_s, event.t), in_order and event.t >= last_s
            if last_s == -math.inf:
                self._notes.add(str(path), "it has no events, so no robots are ever linked")
        return round(last_s - self._skipped_s, 6) if self._skipped_s else last_s, in_order

    def _flaw_in(self, event: LinkEvent) -> str | None:
        for robot in (event.a, event.b):
            if robot not in self._streams:
                return f"robot {robot} has no file in robots/"
        for key in ("loss", "duplicate", "reorder"):
            if not 0 <= getattr(event, key) <= 1:
                return f"{key} is {getattr(event, key)}, and must be a fraction from 0 to 1"
        if event.delay < 0 or event.kbps < 0 or (event.up and event.kbps == 0):
            return "delay can't be negative, and kbps must be positive"
        return f"robot {event.a} is linked to itself" if event.a == event.b else None


def _streams_in(folder: Path) -> dict[int, Path]:
    streams: dict[int, Path] = {}
    for path in files_in(folder, ".jsonl"):
        stem = plain_name(path).stem
        if not stem.isdecimal() or int(stem) >= 2**63:
            raise InputError(f"{path}: a robot's file is named after its id, as in 3.jsonl")
        if streams.setdefault(int(stem), path) != path:
            raise InputError(f"{path} and {streams[int(stem)].name} are both robot {int(stem)}")
    if not streams:
        raise InputError(f"{folder} has no file such as 0.jsonl")
    return streams


def write_recording(
    source: Source,
    folder: Path | str,
    *,
    compress: bool = False,
    progress: Callable[[float], None] = lambda part: None,
) -> int:
    """Saves any source, a few thousand lines at a time, and returns how many measurements it had."""
    suffix, count = ".jsonl.gz" if compress else ".jsonl", 0
    with new_folder(Path(folder)) as folder:
        # Until the rename the folder is no recording, so a write that is cut short can't pass for a shift.
        unfinished = folder / "robots.unfinished"
        unfinished.mkdir()
        for done, robot in enumerate(source.robots):
            progress(done / len(source.robots))
            count += _write_lines(unfinished / f"{robot}{suffix}", map(encodable, as_written(source, robot)))
        if (links := source.links()) is not None:
            _write_lines(folder / f"links{suffix}", links)
        channel = _Channel(getattr(source, "shared_channel", False), [*stations_of(source)])
        if channel != _Channel():
            (folder / "radio.json").write_bytes(msgspec.json.encode(channel))
        if (known := about(source)) != About():
            (folder / "about.json").write_bytes(msgspec.json.encode(known))
        if faults := source.faults():
            _write_lines(folder / f"faults{suffix}", faults)
        if (truth := source.truth()) is not None:
            (folder / "truth.json").write_bytes(msgspec.json.encode(truth))
        unfinished.rename(folder / "robots")
    return count


def _write_lines(path: Path, items: Iterable[object]) -> int:
    encoder, remaining, count = msgspec.json.Encoder(), iter(items), 0
    is_compressed = path.suffix == ".gz"
    with gzip.GzipFile(path, "wb", compresslevel=3, mtime=0) if is_compressed else path.open("wb") as file:
        while batch := list(islice(remaining, LINES_PER_WRITE)):
            file.write(encoder.encode_lines(batch))
            count += len(batch)
    return count
