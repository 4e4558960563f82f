"""Bags as an input to a fleet."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from driftmap.formats.bags import together
from driftmap.formats.bags.drive import Drive, drive_of
from driftmap.formats.bags.measuring import Looks, Measurer, note_drift
from driftmap.formats.bags.messages import contents_of
from driftmap.formats.bags.settings import Note, Settings
from driftmap.formats.bags.surveys import surveys_of, with_rotations
from driftmap.formats.text import Notes
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement
from driftmap.model.source import EmptySource, LinkEvent
from driftmap.world import Radio


class Bags(EmptySource):
    """Robots are numbered in the bags' order. Each starts in a frame of its own, until tags join them."""

    def __init__(self, paths: Sequence[Path], overrides: Mapping[str, object], radio: Radio) -> None:
        self.name, self.robots = "+".join(path.resolve().name for path in paths), range(len(paths))
        self._settings, self._radio, notes = Settings.of(overrides), radio, Notes()
        self.shared_channel = bool(radio.shared_channel)
        surveyed: dict[str, None] = {}
        self._surveys = surveys_of(self._settings, surveyed.setdefault)
        self._settings = with_rotations(self._settings, self._surveys, surveyed.setdefault)
        for what in surveyed:
            notes.add(self._settings.surveys, what)
        drives = self._read(paths, notes)
        self._dim = self._settings.dimension or (2 if all(each.is_flat for each in drives) else 3)
        self._drives: list[Drive] = []
        self._sigmas_m: list[list[Floats]] = []
        for path, drive in zip(paths, drives, strict=True):
            with _about(path, notes) as note:
                self._drives.append(drive.with_z_up() if self._dim == 2 else drive)
                self._sigmas_m.append(drive.sigmas_m(self._settings, note))
                note_drift(self._drives[-1].stretches, self._settings, self._dim, note)
        self._zeros_s = together.zeros_s(drives)
        if len(set(self._zeros_s)) > 1:
            notes.add(self.name, "a bag whose times overlap no earlier one's starts with the shift")
        self.start_s = float(self._zeros_s[0])
        self.leads_s = {n: float(s - self.start_s) for n, s in enumerate(self._zeros_s) if s != self.start_s}
        own_s = float(max(drives[n].span_s[1] - self._zeros_s[n] for n in self.robots))
        self._stretch = radio.stretch(own_s)
        self.duration_s = own_s * self._stretch
        self.notes = notes.lines()

    def _read(self, paths: Sequence[Path], notes: Notes) -> list[Drive]:
        def read(path: Path, settings: Settings, notes: Notes) -> Drive:
            with _about(path, notes) as note:
                return drive_of(contents_of(path, settings, note), settings, note)

        given, own_mounts, whole = self._settings, replace(self._settings, sensor_offset=""), set()
        for path in paths if given.sensor_offset and len(paths) > 1 else ():
            with suppress(InputError):
                read(path, own_mounts, Notes())
                whole.add(path)
        # The offset is for the bags that can't be read without it, if there are any.
        drives = [read(path, own_mounts if path in whole != set(paths) else given, notes) for path in paths]
        together.require_different(drives, paths)
        together.require_two_vehicles(drives, paths)
        together.require_one_family(drives)
        return list(together.without_doubled_bundles(drives, paths, notes))

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        items = islice(self._stream(robot), first_seq, None)
        return items if self._stretch == 1 else (replace(item, t=item.t * self._stretch) for item in items)

    def links(self) -> Iterator[LinkEvent] | None:
        return self._radio.applied_to(None, self.robots, self.duration_s)

    def _stream(self, robot: int) -> Iterator[Measurement]:
        """Every robot has the surveys, whose copies are one piece of evidence."""
        drive, measurer = self._drives[robot], Measurer(self._dim, self._settings.poses_per_s)
        for number, stretch in enumerate(drive.stretches):
            measurer.begin(stretch.path.times_s[0], self._zeros_s[robot] - stretch.slow_s)
            yield from measurer.surveys(() if number else self._surveys)
            looks = Looks.of(drive.sightings, self._sigmas_m[robot], number)
            yield from measurer.more(stretch, looks, self._settings.sigma_rad)


@contextmanager
def _about(path: Path, notes: Notes) -> Iterator[Note]:
    """Errors and notes within it name that bag, and each note is told once."""
    said: dict[str, None] = {}
    try:
        yield said.setdefault
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    for what in said:
        notes.add(str(path), what)
