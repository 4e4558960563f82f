"""Bags as an input to a fleet."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count, islice
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from driftmap.formats.bags import together
from driftmap.formats.bags.drive import Drive, drive_of
from driftmap.formats.bags.messages import TIME, contents_of
from driftmap.formats.bags.settings import SPACE, Note, Settings
from driftmap.formats.text import Notes
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Odometry, Sighting, Start
from driftmap.model.source import FaultEvent, LinkEvent
from driftmap.world import Radio

_AXES = {2: [0, 1, 5], 3: [0, 1, 2, 3, 4, 5]}
_UNITS = "m in x", "m in y", "m in z", "rad in roll", "rad in pitch", "rad in yaw"


class Bags:
    """Robots are numbered in the bags' order. Each starts in a frame of its own, until tags join them."""

    def __init__(self, paths: Sequence[Path], overrides: Mapping[str, object], radio: Radio) -> None:
        self.name, self.robots = "+".join(path.resolve().name for path in paths), range(len(paths))
        self._settings, self._radio, notes = Settings.of(overrides), radio, Notes()
        self.shared_channel = bool(radio.shared_channel)
        drives = self._read(paths, notes)
        self._dim = self._settings.dimension or (2 if all(each.is_flat for each in drives) else 3)
        self._drives: list[Drive] = []
        self._sigmas_m: list[list[Floats]] = []
        for path, drive in zip(paths, drives, strict=True):
            with _about(path, notes) as note:
                self._drives.append(drive.with_z_up() if self._dim == 2 else drive)
                self._sigmas_m.append(drive.sigmas_m(self._settings, note))
                self._note_drift(self._drives[-1], note)
        self._zeros_s = together.zeros_s(drives)
        if len(set(self._zeros_s)) > 1:
            notes.add(self.name, "a bag whose times overlap no earlier one's starts with the shift")
        self.start_s = float(self._zeros_s[0])
        self.leads_s = {n: float(s - self.start_s) for n, s in enumerate(self._zeros_s) if s != self.start_s}
        self.duration_s = float(max(drives[n].span_s[1] - self._zeros_s[n] for n in self.robots))
        self.notes = notes.lines()

    def _read(self, paths: Sequence[Path], notes: Notes) -> list[Drive]:
        def read(path: Path, settings: Settings, notes: Notes) -> Drive:
            with _about(path, notes) as note:
                return drive_of(contents_of(path, settings), settings, note)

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

    def _note_drift(self, drive: Drive, note: Note) -> None:
        if not (axes := [axis for axis in _AXES[self._dim] if np.isnan(self._settings.drift()[axis])]):
            return
        drifts = np.vstack([stretch.drifts for stretch in drive.stretches])
        is_stated = np.vstack([stretch.is_stated for stretch in drive.stretches])
        figures = []
        for axis in axes:
            ends = dict.fromkeys(f"{each:.2g}" for each in (drifts[:, axis].min(), drifts[:, axis].max()))
            how = "" if is_stated[:, axis].all() else " (assumed)"
            figures.append(f"{' to '.join(ends)} {_UNITS[axis]}{how}")
        note(
            f"in a second the odometry is taken to drift by {', '.join(figures)}; "
            "set odometry_sigma_m and odometry_sigma_rad if you know better"
        )

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        seqs, poses, stretches = count(), count(), range(len(self._drives[robot].stretches))
        return islice((m for n in stretches for m in self._stream(robot, n, seqs, poses)), first_seq, None)

    def links(self) -> Iterator[LinkEvent] | None:
        return self._radio.applied_to(None, self.robots, self.duration_s)

    def faults(self) -> Sequence[FaultEvent]:
        return ()

    def truth(self, robots: Sequence[int] | None = None) -> None:
        return None

    def _stream(
        self, robot: int, number: int, seqs: Iterator[int], ids: Iterator[int]
    ) -> Iterator[Measurement]:
        """One stretch. Its odometry is thinned, and carries each sighting to the nearest kept pose."""
        dim, group, stretch = self._dim, GROUPS[self._dim], self._drives[robot].stretches[number]
        zero_s = self._zeros_s[robot] - stretch.slow_s
        times_s = stretch.path.times_s - zero_s
        ticks = np.floor((times_s - times_s[0]) * self._settings.poses_per_s + 1e-3)
        kept = np.union1d(np.unique(ticks, return_index=True)[1], len(ticks) - 1)
        times_s, poses = times_s[kept], stretch.path.poses[kept]
        if dim == 2:
            ahead = SPACE.rotation(poses)[:, :2, 0]
            poses = np.column_stack([poses[:, :2], np.arctan2(ahead[:, 1], ahead[:, 0])])
        steps = group.between(poses[:-1], poses[1:]).tolist()
        drifts = np.maximum(np.maximum.reduceat(stretch.drifts, kept)[:-1], stretch.drifts[kept[1:]])
        sigmas = (np.sqrt(np.diff(times_s))[:, None] * drifts[:, _AXES[dim]]).tolist()
        seen_s, tags, places, sigmas_m = self._sightings(robot, number)
        seen_from = np.rint(np.interp(seen_s - zero_s, times_s, np.arange(len(kept)))).astype(int)
        points = group.to_local(poses[seen_from], places[:, :dim]).tolist()
        bounds = np.searchsorted(seen_from, np.arange(len(kept) + 1)).tolist()
        for at, t in enumerate(np.maximum(times_s.round(6), 0.0).tolist()):
            pose = next(ids)
            if at:
                step, sigma = steps[at - 1], sigmas[at - 1]
                yield Odometry(seq=next(seqs), t=t, from_=pose - 1, to=pose, value=step, sigma=sigma)
            else:
                yield Start(seq=next(seqs), t=t, pose=pose)
            sighting = partial(Sighting, t=t, pose=pose, model="position")
            for n in range(bounds[at], bounds[at + 1]):
                sigma = [float(sigmas_m[n])] * dim
                yield sighting(seq=next(seqs), landmark=int(tags[n]), value=points[n], sigma=sigma)

    def _sightings(self, robot: int, number: int) -> tuple[Floats, Ints, Floats, Floats]:
        """The times, tags, points and sigmas of those from one stretch, in the order of time."""
        pairs = zip(self._drives[robot].sightings, self._sigmas_m[robot], strict=True)
        columns = [(np.empty(0), np.empty(0, np.int64), np.empty((0, 3)), np.empty(0))] + [
            (seen.rows[:, TIME], np.full(len(sigmas_m), seen.stream.tags[0]), seen.points, sigmas_m)
            for seen, sigmas_m in pairs
            if seen.stretch == number
        ]
        times_s, tags, points, sigmas_m = map(np.concatenate, zip(*columns, strict=True))
        order = np.lexsort((tags, times_s))
        return times_s[order], tags[order], points[order], sigmas_m[order]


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
