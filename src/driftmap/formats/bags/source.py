"""Bags as an input to a fleet."""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import count, islice
from pathlib import Path

import numpy as np

from driftmap.formats.bags.drive import Drive, drive_of
from driftmap.formats.bags.messages import contents_of
from driftmap.formats.bags.settings import SPACE, Settings
from driftmap.formats.text import Notes
from driftmap.geometry import GROUPS
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Odometry, Sighting, Start
from driftmap.model.source import FaultEvent, LinkEvent
from driftmap.world import Radio

_AXES = {2: [0, 1, 5], 3: [0, 1, 2, 3, 4, 5]}


def is_bag(path: Path) -> bool:
    if path.is_dir():
        return (path / "metadata.yaml").is_file()
    return path.suffix.lower() in (".bag", ".mcap", ".db3") and path.is_file()


class Bags:
    """Robots are numbered in the bags' order. Each starts in a frame of its own, until tags join them."""

    def __init__(self, paths: Sequence[Path], overrides: Mapping[str, object], radio: Radio) -> None:
        self.name, self.robots = "+".join(path.resolve().name for path in paths), range(len(paths))
        self._settings, self._radio, notes = Settings.of(overrides), radio, Notes()
        self.shared_channel = bool(radio.shared_channel)
        if len({path.resolve() for path in paths}) < len(paths):
            raise InputError("a bag is given twice, so its measurements would count twice")
        self._drives = [self._read(path, notes) for path in paths]
        self._dim = self._settings.dimension or (2 if all(each.is_flat for each in self._drives) else 3)
        starts_s, ends_s = np.array([each.path.times_s[[0, -1]] for each in self._drives]).T
        self._zeros_s = np.full(len(paths), starts_s.min())
        order = np.argsort(starts_s)
        if (starts_s[order[1:]] > np.maximum.accumulate(ends_s[order])[:-1]).any():
            self._zeros_s = starts_s
            notes.add(self.name, "the bags' times don't overlap, so each starts with the shift")
        self.start_s, self.duration_s = float(self._zeros_s[0]), float((ends_s - self._zeros_s).max())
        self.notes = notes.lines()

    def _read(self, path: Path, notes: Notes) -> Drive:
        said: dict[str, None] = {}
        try:
            drive = drive_of(contents_of(path, self._settings), self._settings, said.setdefault)
        except InputError as error:
            raise InputError(f"{path}: {error}") from None
        for what in said:
            notes.add(str(path), what)
        return drive

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return islice(self._stream(self._drives[robot], self._zeros_s[robot]), first_seq, None)

    def links(self) -> Iterator[LinkEvent] | None:
        return self._radio.applied_to(None, self.robots, self.duration_s)

    def faults(self) -> Sequence[FaultEvent]:
        return ()

    def truth(self, robots: Sequence[int] | None = None) -> None:
        return None

    def _stream(self, drive: Drive, zero_s: float) -> Iterator[Measurement]:
        """The odometry is thinned, and carries each sighting to the nearest pose that is kept."""
        dim, group, times_s = self._dim, GROUPS[self._dim], drive.path.times_s - zero_s
        ticks = np.floor((times_s - times_s[0]) * self._settings.poses_per_s + 1e-3)
        kept = np.union1d(np.unique(ticks, return_index=True)[1], len(ticks) - 1)
        times_s, poses = times_s[kept], drive.path.poses[kept]
        if dim == 2:
            ahead = SPACE.rotation(poses)[:, :2, 0]
            poses = np.column_stack([poses[:, :2], np.arctan2(ahead[:, 1], ahead[:, 0])])
        steps = group.between(poses[:-1], poses[1:]).tolist()
        sigmas = (np.sqrt(np.diff(times_s))[:, None] * drive.drift[_AXES[dim]]).tolist()
        seen_from = np.rint(np.interp(drive.seen_s - zero_s, times_s, np.arange(len(kept)))).astype(int)
        points = group.to_local(poses[seen_from], drive.points[:, :dim]).tolist()
        bounds, seqs = np.searchsorted(seen_from, np.arange(len(kept) + 1)).tolist(), count()
        for pose, t in enumerate(times_s.round(6).tolist()):
            if pose:
                step, sigma = steps[pose - 1], sigmas[pose - 1]
                yield Odometry(seq=next(seqs), t=t, from_=pose - 1, to=pose, value=step, sigma=sigma)
            else:
                yield Start(seq=next(seqs), t=t, pose=0)
            sighting = partial(Sighting, t=t, pose=pose, model="position")
            for n in range(bounds[pose], bounds[pose + 1]):
                sigma = [float(drive.sigmas_m[n])] * dim
                yield sighting(seq=next(seqs), landmark=int(drive.tags[n]), value=points[n], sigma=sigma)
